//! A node that a command talks to, and how to be let in.

use std::time::Duration;

use abreast_security::{FileWatch, SignIn};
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
}

/// The [`Access`] of a command that runs for so long that the authority or the password may be rotated.
pub(crate) struct WatchedAccess<'a> {
    target: &'a Target,
    access: Access,
    authority: FileWatch,
    password: FileWatch,
}

impl<'a> WatchedAccess<'a> {
    pub(crate) fn new(target: &'a Target) -> anyhow::Result<Self> {
        let authority = FileWatch::new(target.tls.authority_file());
        let password = FileWatch::new(target.sign_in.password_file());
        Ok(Self { target, access: target.access()?, authority, password })
    }

    /// As the files have stood since the last call. One that cannot be used changes nothing, as on a node.
    pub(crate) fn current(&mut self) -> &Access {
        if let Some(Ok(authority)) = self.authority.poll(|| self.target.tls.authority()) {
            self.access.authority = authority;
        }
        if let Some(Ok(credentials)) = self.password.poll(|| self.target.sign_in.credentials()) {
            self.access.credentials = credentials;
        }
        &self.access
    }
}
