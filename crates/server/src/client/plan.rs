//! A plan: requests that have been parsed, with their commands found and their keys hashed.
//!
//! It is four flat lists, so it takes no allocation for a request. A connection's input holds the plan
//! of its next few requests, and a block that has to be kept until `EXEC` holds a copy of its part.

use std::ops::Range;

use abreast_commands::Command;

use crate::client::request::Request;

/// What a plan keeps of one request. Its bytes follow those of the step before.
#[derive(Debug)]
pub(crate) struct Step {
    pub(crate) command: Option<&'static Command>,
    pub(crate) len: u32,
    /// As [`Request::unlisted`].
    pub(crate) unlisted: u32,
    /// Which of the plan's places and hashes are its own.
    pub(crate) places: Range<u32>,
    pub(crate) hashes: Range<u32>,
}

/// Consecutive requests, which it yields in order.
#[derive(Clone)]
pub(crate) struct Plan<'a> {
    pub(crate) steps: &'a [Step],
    /// These start with the first step's.
    pub(crate) bytes: &'a [u8],
    pub(crate) places: &'a [Range<usize>],
    pub(crate) hashes: &'a [u64],
}

impl Plan<'_> {
    /// Its first `count` requests.
    #[inline]
    pub(crate) fn first(&self, count: usize) -> Self {
        Self { steps: &self.steps[..count], ..*self }
    }
}

impl<'a> Iterator for Plan<'a> {
    type Item = Request<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Request<'a>> {
        let step = self.steps.split_off_first()?;
        let wide = |range: &Range<u32>| range.start as usize..range.end as usize;
        let bytes;
        (bytes, self.bytes) = self.bytes.split_at(step.len as usize);
        Some(Request {
            command: step.command,
            bytes,
            places: &self.places[wide(&step.places)],
            unlisted: step.unlisted as usize,
            hashes: &self.hashes[wide(&step.hashes)],
        })
    }
}
