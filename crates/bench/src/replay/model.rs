//! A primary's data in plain maps, which notes what each command writes.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound::{Excluded, Included};

use abreast_commands::{Args, Command, Context};
use abreast_log::{RecordBuilder, Totals, Write};
use abreast_resp::{Protocol, Reply};
use abreast_store::Digest;
use abreast_view::{
    Borrower, Direction, Expiry, FieldRange, HEADER, HashSecret, HashedKey, Interrupted, Keyspace,
    Objects, Time, Visitor, Writes,
};
use xxhash_rust::xxh3::Xxh3DefaultBuilder;

type Bytes = Box<[u8]>;

/// Like [`MapView`](abreast_view::MapView), but quick enough for millions of records, and only for
/// commands that name one key and set no deadline.
#[derive(Default)]
pub(super) struct Model {
    headers: HashMap<Bytes, Bytes, Xxh3DefaultBuilder>,
    members: HashMap<Bytes, BTreeMap<Bytes, Bytes>, Xxh3DefaultBuilder>,
    /// The fields that the running command has written.
    written: Vec<Bytes>,
    /// It has cleared its key's members.
    cleared: bool,
    reply: Vec<u8>,
}

impl Model {
    /// Runs a command, and adds its final values to `record` as a transaction would.
    pub(super) fn run(&mut self, args: &[&[u8]], record: &mut RecordBuilder) {
        let command = Command::find(args[0]).expect("the workload's commands exist");
        let mut reply = std::mem::take(&mut self.reply);
        let done = command.run(
            self,
            &Args::new(args, &Context::PUBLIC),
            &mut Reply::new(&mut reply, Protocol::Resp2),
        );
        assert!(done.is_ok() && reply[0] != b'-', "the workload's commands succeed");
        reply.clear();
        self.reply = reply;

        let key = args[1];
        if std::mem::take(&mut self.cleared) {
            record.push(Write::ClearMembers { key });
        }
        self.written.sort_unstable();
        self.written.dedup();
        for field in &self.written {
            record.push(Write::Object { key, field, value: self.value(key, field) });
        }
        self.written.clear();
    }

    /// What a store with the same objects would give as its full digest.
    pub(super) fn digest(&self) -> Digest {
        let headers = self
            .headers
            .iter()
            .map(|(key, value)| Digest::of(self.hash_secret(), key, HEADER, value));
        let members = self.members.iter().flat_map(|(key, members)| {
            members.iter().map(|(field, value)| Digest::of(self.hash_secret(), key, field, value))
        });
        headers.chain(members).sum()
    }

    fn value(&self, key: &[u8], field: &[u8]) -> Option<&[u8]> {
        let found =
            if field == HEADER { self.headers.get(key) } else { self.members.get(key)?.get(field) };
        found.map(|value| &**value)
    }
}

const ONE_KEY: &str = "the workload's commands each name one key";

impl Objects for Model {
    fn hash_secret(&self) -> &HashSecret {
        &HashSecret::PUBLIC
    }

    fn read(
        &mut self,
        key: HashedKey<'_>,
        field: &[u8],
        take: &mut Borrower<'_>,
    ) -> Result<bool, Interrupted> {
        Ok(self.value(key.bytes(), field).inspect(|value| take(value)).is_some())
    }

    fn read_members(
        &mut self,
        key: HashedKey<'_>,
        range: FieldRange<'_>,
        direction: Direction,
        visit: &mut Visitor<'_>,
    ) -> Result<(), Interrupted> {
        if let (Included(low) | Excluded(low), Included(high) | Excluded(high)) = range {
            assert!(low < high, "the workload's commands scan no empty range");
        }
        let members = self.members.get(key.bytes()).map(|members| members.range::<[u8], _>(range));
        let mut members = members.unwrap_or_default();
        let _ = match direction {
            Direction::Forward => members.try_for_each(|(field, value)| visit(field, value)),
            Direction::Backward => members.rev().try_for_each(|(field, value)| visit(field, value)),
        };
        Ok(())
    }
}

impl Time for Model {
    fn now_ms(&self) -> u64 {
        0
    }

    fn clock_offset_ms(&self) -> u64 {
        0
    }

    fn has_passed(&mut self, _: u64) -> bool {
        false
    }
}

impl Keyspace for Model {
    fn keys(&mut self, _: u64, _: usize, _: &mut Vec<Vec<u8>>) -> Result<u64, Interrupted> {
        unreachable!("{ONE_KEY}")
    }

    fn totals(&self) -> Totals {
        unreachable!("{ONE_KEY}")
    }
}

impl Writes for Model {
    fn is_writable(&self) -> bool {
        true
    }

    fn write(&mut self, key: HashedKey<'_>, field: &[u8], parts: &[&[u8]]) {
        self.written.push(field.into());
        if field == HEADER {
            self.headers.insert(key.bytes().into(), parts.concat().into());
        } else {
            self.members
                .entry(key.bytes().into())
                .or_default()
                .insert(field.into(), parts.concat().into());
        }
    }

    fn erase(&mut self, key: HashedKey<'_>, field: &[u8]) {
        self.written.push(field.into());
        if field == HEADER {
            self.headers.remove(key.bytes());
        } else if let Some(members) = self.members.get_mut(key.bytes()) {
            members.remove(field);
        }
    }

    fn erase_members(&mut self, key: HashedKey<'_>) {
        self.cleared = true;
        self.members.remove(key.bytes());
    }

    fn set_catalog(&mut self, _: abreast_view::Catalog) -> Result<(), Interrupted> {
        unreachable!("{ONE_KEY}")
    }

    fn clear_all(&mut self) {
        unreachable!("{ONE_KEY}")
    }

    fn add_to_totals(&mut self, _: Totals) {}

    fn record_expiry(&mut self, _: HashedKey<'_>, _: Option<Expiry>, _: Option<Expiry>) {
        unreachable!("{ONE_KEY}")
    }
}
