//! Where the value lives.

use std::fmt;
use std::path::PathBuf;
use std::str::FromStr;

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
    },
}

/// The text is not a coordinator's URL.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected etcd://HOST:PORT[,HOST:PORT…]/CLUSTER or file:///PATH, not {0:?}")]
pub struct UrlError(String);

impl FromStr for Url {
    type Err = UrlError;

    fn from_str(text: &str) -> Result<Self, UrlError> {
        parse(text).ok_or_else(|| UrlError(text.to_owned()))
    }
}

fn parse(text: &str) -> Option<Url> {
    if let Some(path) = text.strip_prefix("file://") {
        return (path.starts_with('/') && !path.ends_with('/')).then(|| Url::File(path.into()));
    }
    let (endpoints, cluster) = text.strip_prefix("etcd://")?.split_once('/')?;
    let endpoints: Vec<String> = endpoints.split(',').map(str::to_owned).collect();
    let sound = |endpoint: &String| {
        let parts = endpoint.rsplit_once(':');
        parts.is_some_and(|(host, port)| !host.is_empty() && port.parse::<u16>().is_ok())
    };
    (endpoints.iter().all(sound) && !cluster.is_empty()).then(|| Url::Etcd {
        endpoints,
        cluster: cluster.to_owned(),
        tls: None,
    })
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
