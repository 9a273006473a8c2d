//! One small value that every node of a cluster sees in the same order of changes.
//!
//! It lives in etcd, or in a folder when all nodes are on one machine. Reads are linearizable,
//! and every change is a compare-and-swap. This crate does not know what the value means.
//!
//! Every call ends within [`TIMEOUT`]. A change that fails has an *unknown* outcome: it may have
//! happened, and may still happen later, for as long as the version that it expects is current.

mod etcd;
mod file;
mod url;

use std::time::Duration;

pub use etcd::EtcdTls;
pub use url::{Url, UrlError};

/// The longest that a call takes.
pub const TIMEOUT: Duration = Duration::from_secs(2);

/// Names one state of the value. Each change makes it larger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Version(pub u64);

impl Version {
    /// The version of a value that has not been created.
    pub const ABSENT: Self = Self(0);
}

/// The value as it was at some time during a call.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Versioned {
    /// What a swap must expect in order to replace it.
    pub version: Version,
    /// The value.
    pub value: Vec<u8>,
}

/// How a compare-and-swap ended, if that is known.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Swap {
    /// The value was replaced, and has this version now.
    Done(Version),
    /// The version was not the expected one. This is what was there instead.
    Conflict(Option<Versioned>),
}

/// The coordinator did not answer. After a swap, the outcome is unknown.
#[derive(Clone, Debug, thiserror::Error)]
#[error("the coordinator {url} did not answer: {reason}")]
pub struct Unreachable {
    url: Url,
    reason: String,
}

/// A client of one cluster's value. It connects when first used, and again as needed.
#[derive(Debug)]
pub struct Coordinator {
    url: Url,
    backend: Backend,
}

#[derive(Debug)]
enum Backend {
    File(file::Folder),
    Etcd(Box<etcd::Etcd>),
}

type Failure = Box<dyn std::error::Error + Send + Sync>;

impl Coordinator {
    /// Does no I/O.
    pub fn new(url: Url) -> Self {
        let backend = match &url {
            Url::File(path) => Backend::File(file::Folder::new(abreast_vfs::real(), path)),
            Url::Etcd { endpoints, cluster, tls } => {
                Backend::Etcd(etcd::Etcd::new(endpoints, cluster, tls.as_deref()).into())
            }
        };
        Self { url, backend }
    }

    /// The value, unless it has not been created.
    pub async fn read(&self) -> Result<Option<Versioned>, Unreachable> {
        match &self.backend {
            Backend::File(file) => self.bounded(file.read()).await,
            Backend::Etcd(etcd) => self.bounded(etcd.read()).await,
        }
    }

    /// Creates the value, unless it exists.
    pub async fn create(&self, value: Vec<u8>) -> Result<Swap, Unreachable> {
        self.swap(Version::ABSENT, value).await
    }

    /// Replaces the value, if its version is still `expected`.
    pub async fn swap(&self, expected: Version, value: Vec<u8>) -> Result<Swap, Unreachable> {
        match &self.backend {
            Backend::File(file) => self.bounded(file.swap(expected, value)).await,
            Backend::Etcd(etcd) => self.bounded(etcd.swap(expected, value)).await,
        }
    }

    async fn bounded<T>(
        &self,
        call: impl Future<Output = Result<T, Failure>>,
    ) -> Result<T, Unreachable> {
        let outcome = tokio::time::timeout(TIMEOUT, call).await.unwrap_or_else(|e| Err(e.into()));
        outcome.map_err(|error| Unreachable { url: self.url.clone(), reason: error.to_string() })
    }
}
