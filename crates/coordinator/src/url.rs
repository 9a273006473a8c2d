//! Where the value lives.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

use abreast_resolver::{AddressError, parse_address};
use abreast_security::{Live, TlsSettings};

/// `file:///PATH`, or `etcd://HOST:PORT[,HOST:PORT…]/CLUSTER`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Url {
    /// A folder, for nodes that share one machine.
    File(PathBuf),
    /// A key in etcd.
    Etcd {
        /// Each `HOST:PORT`. At least one.
        endpoints: Vec<String>,
        /// Tells this cluster from others that use the same etcd.
        cluster: String,
        /// Not part of the text. None for plain connections.
        tls: Option<Live<TlsSettings>>,
        /// Not part of the text. Nobody else needs this etcd's history, so a client may compact it.
        is_dedicated: bool,
    },
}

/// The text is not a coordinator's URL.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum UrlError {
    /// It has neither form.
    #[error("expected etcd://HOST:PORT[,HOST:PORT…]/CLUSTER or file:///PATH, not {0:?}")]
    Form(String),
    /// One of etcd's endpoints is no address.
    #[error(transparent)]
    Endpoint(#[from] AddressError),
    /// One is there twice, so another is probably missing.
    #[error("{0} is listed twice")]
    Repeated(String),
}

impl FromStr for Url {
    type Err = UrlError;

    fn from_str(text: &str) -> Result<Self, UrlError> {
        let is_path = |path: &&str| path.starts_with('/') && !path.ends_with('/');
        if let Some(path) = text.strip_prefix("file://").filter(is_path) {
            return Ok(Self::File(path.into()));
        }
        let parts = text.strip_prefix("etcd://").and_then(|rest| rest.split_once('/'));
        let is_whole = |(list, cluster): &(&str, &str)| !cluster.is_empty() && !list.ends_with(':');
        let (list, cluster) =
            parts.filter(is_whole).ok_or_else(|| UrlError::Form(text.to_owned()))?;
        let mut endpoints = Vec::new();
        for endpoint in list.split(',').map(parse_address) {
            match endpoint? {
                endpoint if endpoints.contains(&endpoint) => {
                    return Err(UrlError::Repeated(endpoint));
                }
                endpoint => endpoints.push(endpoint),
            }
        }
        Ok(Self::Etcd { endpoints, cluster: cluster.to_owned(), tls: None, is_dedicated: false })
    }
}

impl Url {
    /// What the cluster is called there: its name in etcd, or its folder.
    pub fn cluster_name(&self) -> String {
        match self {
            Self::File(path) => path.display().to_string(),
            Self::Etcd { cluster, .. } => cluster.clone(),
        }
    }
}

impl fmt::Display for Url {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::File(path) => write!(f, "file://{}", path.display()),
            Self::Etcd { endpoints, cluster, .. } => {
                write!(f, "etcd://{}/{cluster}", endpoints.join(","))
            }
        }
    }
}
