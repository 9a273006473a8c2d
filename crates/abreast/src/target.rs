//! A node that a command talks to, and how to be let in.

use std::time::Duration;

use abreast_security::SignIn;
use abreast_server::Report;
use serde::de::DeserializeOwned;

use crate::access::Access;
use crate::security::Tls;

#[derive(Debug, clap::Args)]
pub(crate) struct Target {
    /// Any node's client address.
    #[arg(value_name = "HOST:PORT")]
    pub(crate) address: String,
    #[command(flatten)]
    sign_in: SignIn,
    #[command(flatten)]
    tls: Tls,
}

impl Target {
    pub(crate) fn access(&self) -> anyhow::Result<Access> {
        self.tls.access(self.sign_in.credentials()?)
    }

    /// Sends `ABREAST words…`, and waits for the answer for `limit` at most.
    pub(crate) fn ask<T: DeserializeOwned>(
        &self,
        words: &[&str],
        limit: Option<Duration>,
    ) -> anyhow::Result<T> {
        self.access()?.ask(&self.address, words, limit)
    }

    pub(crate) fn report(&self) -> anyhow::Result<Report> {
        self.access()?.report(&self.address)
    }
}
