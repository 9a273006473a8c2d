//! Secrets come from a file or a variable. A command line would show them to the whole machine.

use std::path::{Path, PathBuf};
use std::{env, fmt};

use crate::Error;

/// Text that must not be logged.
#[derive(Clone, PartialEq, Eq)]
pub struct SecretText(String);

impl SecretText {
    /// What `file` holds, less a byte order mark and its last line ending; or else `variable`, if that is set.
    /// An empty secret is an error, since it is more likely a slip than a wish for none.
    pub fn find(file: Option<&Path>, variable: &'static str) -> Result<Option<Self>, Error> {
        let Some(file) = file else {
            return match env::var(variable) {
                Ok(text) if !text.is_empty() => Ok(Some(Self(text))),
                Err(env::VarError::NotPresent) => Ok(None),
                _ => Err(Error::Variable(variable)),
            };
        };
        let text = crate::read_text(file).map_err(|error| Error::file(file, error))?;
        match text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']) {
            "" => Err(Error::file(file, "it is empty")),
            text => Ok(Some(Self(text.to_owned()))),
        }
    }

    /// The secret itself.
    pub fn expose(&self) -> &str {
        &self.0
    }
}

impl From<&str> for SecretText {
    fn from(text: &str) -> Self {
        Self(text.to_owned())
    }
}

impl fmt::Debug for SecretText {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SecretText(..)")
    }
}

/// What a client signs in with.
#[derive(Clone, Debug)]
pub struct Credentials {
    /// None for the default user.
    pub user: Option<String>,
    /// That user's password.
    pub password: SecretText,
}

impl Credentials {
    /// The `AUTH` command.
    pub fn command(&self) -> Vec<&[u8]> {
        let words = [Some("AUTH"), self.user.as_deref(), Some(self.password.expose())];
        words.into_iter().flatten().map(str::as_bytes).collect()
    }
}

/// The options of a command that signs in to a node.
#[derive(Clone, Debug, clap::Args)]
pub struct SignIn {
    /// The user to sign in as [default: default]
    #[arg(long, value_name = "NAME", env = "ABREAST_USER", help_heading = "Security")]
    user: Option<String>,
    /// A file that holds the password. Or put the password in ABREAST_PASSWORD
    #[arg(long, value_name = "FILE", env = "ABREAST_PASSWORD_FILE", help_heading = "Security")]
    password_file: Option<PathBuf>,
}

impl SignIn {
    /// The file that the password is read from, if it is.
    pub fn password_file(&self) -> Option<&Path> {
        self.password_file.as_deref()
    }

    /// None if no password is given.
    pub fn credentials(&self) -> Result<Option<Credentials>, Error> {
        match SecretText::find(self.password_file.as_deref(), "ABREAST_PASSWORD")? {
            Some(password) => Ok(Some(Credentials { user: self.user.clone(), password })),
            None if self.user.is_some() => Err(Error::NoPassword),
            None => Ok(None),
        }
    }
}
