//! Connections to a cluster's client ports.

use std::time::Duration;

use abreast_security::Credentials;
use abreast_server::Report;
use anyhow::{Context, anyhow};
use redis::{Client, Connection, ErrorKind, RedisError, TlsCertificates};
use serde::de::DeserializeOwned;

const ANSWER_WITHIN: Duration = Duration::from_secs(5);

/// What it takes to use a cluster's client ports.
#[derive(Debug)]
pub(crate) struct Access {
    pub(crate) credentials: Option<Credentials>,
    pub(crate) encrypted: bool,
    /// The PEM of the authority to trust. Without it, the system's are trusted.
    pub(crate) authority: Option<Vec<u8>>,
}

impl Access {
    /// A connection that has signed in, and waits for each answer for `limit` at most.
    pub(crate) fn connect(
        &self,
        address: &str,
        limit: Option<Duration>,
    ) -> anyhow::Result<Connection> {
        let open = || {
            let client = if self.encrypted {
                let trust = TlsCertificates { client_tls: None, root_cert: self.authority.clone() };
                Client::build_with_tls(format!("rediss://{address}"), trust)?
            } else {
                Client::open(format!("redis://{address}"))?
            };
            let connection = client.get_connection_with_timeout(ANSWER_WITHIN)?;
            connection.set_read_timeout(limit).map(|()| connection)
        };
        let mut connection =
            open().map_err(explain).with_context(|| format!("cannot reach {address}"))?;
        if let Some(credentials) = &self.credentials {
            redis::Cmd::new().arg(credentials.command()).exec(&mut connection).map_err(explain)?;
        }
        Ok(connection)
    }

    pub(crate) fn ask<T: DeserializeOwned>(
        &self,
        address: &str,
        words: &[&str],
        limit: Option<Duration>,
    ) -> anyhow::Result<T> {
        let mut connection = self.connect(address, limit)?;
        let json: String =
            redis::cmd("ABREAST").arg(words).query(&mut connection).map_err(explain)?;
        Ok(serde_json::from_str(&json)?)
    }

    pub(crate) fn report(&self, address: &str) -> anyhow::Result<Report> {
        self.ask(address, &["STATUS"], Some(ANSWER_WITHIN))
    }
}

pub(crate) fn explain(error: RedisError) -> anyhow::Error {
    match (error.code(), error.detail()) {
        (Some("NOAUTH"), _) => {
            anyhow!("the node wants a password: give --password-file, or set ABREAST_PASSWORD")
        }
        (Some(_), Some(detail)) => anyhow!("{detail}"),
        _ if error.kind() == ErrorKind::ParseError => {
            anyhow!("its answer is not in Redis's protocol: does it want --tls?")
        }
        _ => anyhow!("{error}"),
    }
}
