//! The handler's side of a blocking command.
//!
//! A handler never waits. If it has nothing to give, it returns a [`Wait`], and the server runs it
//! again after each write to one of its keys. In a block or a script, and when its time is up, the
//! reply is a null array instead.

use std::time::Duration;

/// Which run of a blocking command this is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attempt {
    /// It may not wait, so there will be no other.
    Only,
    /// It has just arrived.
    First,
    /// It has waited, with this place in the order of arrival, and one of its keys has been written.
    Again(u64),
}

/// What a blocking command asks for when it has nothing to give yet. The writes of its first
/// attempt are kept. A later one must have made none, or two waiters could wake each other for ever.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Wait {
    /// None is for ever.
    pub timeout: Option<Duration>,
    /// Waiters on one key that have the same label compete for the same items, and are served one at a
    /// time in order of arrival. With None it takes nothing, so every write wakes it.
    pub label: Option<Vec<u8>>,
    /// The place of a key that has an item, which earlier waiters must be offered first. If they leave
    /// it, it is this one's, so the keys that follow do not count yet.
    pub behind: Option<usize>,
    /// The place of a key that it does not wait for, since it would only write there.
    pub destination: Option<usize>,
    /// Places among its words, and what later attempts are to find there.
    pub new_words: Vec<(usize, Vec<u8>)>,
}

impl Wait {
    /// A wait that takes nothing away from others.
    pub fn new(timeout: Option<Duration>) -> Self {
        Self { timeout, label: None, behind: None, destination: None, new_words: Vec::new() }
    }

    /// Sets its [`label`](Self::label).
    #[must_use]
    pub fn taking(self, label: &[u8]) -> Self {
        Self { label: Some(label.to_vec()), ..self }
    }

    /// Replaces a word that is no key, for all later attempts.
    #[must_use]
    pub fn with_word(mut self, place: usize, word: Vec<u8>) -> Self {
        self.new_words.push((place, word));
        self
    }
}
