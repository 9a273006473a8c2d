//! Has the store fetch what the next few requests will touch, all together. One at a time, waiting
//! for memory would be most of what they cost, and much of it with a hot key locked.

use std::sync::Arc;

use abreast_cluster::Service;
use abreast_commands::{Access, Command};
use abreast_store::{Cold, Store, Upcoming};

use crate::input::{Input, Request};
use crate::jobs::Queue;
use crate::read_ahead::{DiskReads, read_ahead};

/// A group ends here even inside a block, so that a connection's list of them stays small.
const MAX_GROUP: usize = 64;
/// Of a request with more arguments, the first keys would leave the cache before they were used.
const MAX_ARGS: usize = 1024;

/// Parses the next group of requests, and warms `store` for all of them. `open_block` has the
/// commands since a `MULTI` in an earlier group, which may have come long ago.
///
/// If some of it has to come from a disk, the group should wait for the reads that are returned.
pub(crate) fn parse_group(
    input: &mut Input,
    service: &Arc<Service>,
    mut open_block: Option<&Queue>,
) -> Option<DiskReads> {
    let mut warmer =
        Warmer { store: &service.store, upcoming: Upcoming::default(), cold: Cold::default() };
    let (mut in_block, mut ended_block) = (open_block.is_some(), None);
    for _ in 0..MAX_GROUP {
        let Some(request) = input.parse_next() else { break };
        match warmer.add(&request) {
            Some(Edge::Opens) => in_block = true,
            Some(Edge::Ends) => {
                in_block = false;
                if let Some(block) = open_block.take() {
                    block.requests().take(MAX_GROUP).for_each(|request| _ = warmer.add(&request));
                    ended_block = Some(block);
                }
            }
            None => {}
        }
        if !in_block && warmer.upcoming.is_nearly_full() {
            break;
        }
    }
    warmer.flush();
    if warmer.cold.is_empty() {
        return None;
    }
    let queued = ended_block.into_iter().flat_map(Queue::requests).take(MAX_GROUP);
    let requests = queued.chain(input.group()).filter(|request| request.places.len() <= MAX_ARGS);
    read_ahead(service, &warmer.cold, requests)
}

/// Parses the next group of requests, which will not reach the store.
pub(crate) fn parse_group_to_refuse(input: &mut Input) {
    for _ in 0..MAX_GROUP {
        if input.parse_next().is_none() {
            return;
        }
    }
}

/// What a request does to a block.
enum Edge {
    Opens,
    Ends,
}

struct Warmer<'a> {
    store: &'a Store,
    upcoming: Upcoming,
    cold: Cold,
}

impl Warmer<'_> {
    #[inline]
    fn add(&mut self, request: &Request<'_>) -> Option<Edge> {
        let command = request.command.filter(|_| request.places.len() <= MAX_ARGS)?;
        request.with_args(|args| self.add_command(command, args))
    }

    fn add_command(&mut self, command: &Command, args: &[&[u8]]) -> Option<Edge> {
        match (command.access, command.name) {
            _ if !command.accepts(args.len()) => return None,
            (Access::Server, "multi") => return Some(Edge::Opens),
            (Access::Server, "exec" | "discard") => return Some(Edge::Ends),
            (Access::Server, "at") => {
                let inner = Command::find(args[3]).filter(|inner| inner.name != "at")?;
                return self.add_command(inner, &args[3..]);
            }
            _ => {}
        }
        let add =
            if command.access == Access::Write { Upcoming::add_written } else { Upcoming::add };
        command.keys(args, |key| add(self.with_room(), key));
        command.likely_members(args, |key, field| self.with_room().add_member(key, field));
        None
    }

    #[inline]
    fn with_room(&mut self) -> &mut Upcoming {
        if self.upcoming.is_full() {
            self.flush();
        }
        &mut self.upcoming
    }

    fn flush(&mut self) {
        self.store.warm(std::mem::take(&mut self.upcoming), &mut self.cold);
    }
}
