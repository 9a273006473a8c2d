//! A plan: requests that have been parsed, with their commands found and their keys hashed.
//!
//! It is four flat lists, so it takes no allocation for a request. A connection's input holds the plan
//! of its next few requests, and a block that has to be kept until `EXEC` holds a copy of its part.

use std::ops::Range;

use abreast_commands::{Access, Command, Flags, Permission, ServerCommand};

use crate::client::request::{ARG_BYTES, Request};

/// What a request is, as far as its words show, and as far as the common path has to know.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Shape {
    /// A data command that any user may give, alone or in a block, with arguments that suit its arity.
    Read,
    /// The same for a user who may write.
    Write,
    Multi,
    Exec,
    Other,
}

impl Shape {
    #[inline(always)]
    pub(crate) fn of(command: Option<&Command>, argc: usize) -> Self {
        const SPECIAL: Flags = (Flags::ADMIN.union(Flags::NO_AUTH).union(Flags::WRITERS_ONLY))
            .union(Flags::UNQUEUED.union(Flags::NO_MULTI));
        let Some(command) = command.filter(|it| it.accepts(argc)) else { return Self::Other };
        match (command.access, command.server()) {
            (Access::Server, Some(ServerCommand::Multi)) => Self::Multi,
            (Access::Server, Some(ServerCommand::Exec)) => Self::Exec,
            (Access::Server, _) => Self::Other,
            _ if command.has(SPECIAL) => Self::Other,
            (Access::Read, _) => Self::Read,
            (Access::Write, _) => Self::Write,
        }
    }

    /// What a user needs for it, unless it is [`Self::Other`].
    #[inline(always)]
    pub(crate) fn permission(self) -> Permission {
        if self == Self::Write { Permission::Write } else { Permission::Read }
    }
}

/// What a plan keeps of one request. Its bytes follow those of the step before.
#[derive(Debug)]
pub(crate) struct Step {
    pub(crate) command: Option<&'static Command>,
    pub(crate) shape: Shape,
    pub(crate) len: u32,
    /// As [`Request::unlisted`].
    pub(crate) unlisted: u32,
    /// Which of the plan's places and hashes are its own.
    pub(crate) places: Range<u32>,
    pub(crate) hashes: Range<u32>,
}

impl Step {
    /// As [`Request::size`].
    #[inline(always)]
    pub(crate) fn size(&self) -> usize {
        let count = |range: &Range<u32>| (range.end - range.start) as usize;
        self.len as usize + count(&self.places) * ARG_BYTES + count(&self.hashes) * size_of::<u64>()
    }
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
