//! How a client's latest numbers and replies are stored, as members of its table.
//!
//! Consecutive numbers form *groups* of [`GROUP`]. A client has up to three kinds of objects:
//!
//! | object | its value |
//! | --- | --- |
//! | the head | a [`OnceHead`], and the entries of the highest number's group |
//! | an earlier group, in a ring | the group's index as a varint, and its entries |
//! | a long reply, in another ring | the reply |
//!
//! An *entry* is a tag byte, a length byte and the reply. The tag has the number's place in its group,
//! and [`RESP3`]. The entry of a long reply has the length 0.
//!
//! So the usual write reads and writes only the head. Slots of the rings are overwritten without being
//! read, so a busy client needs no disk, and has a bounded number of objects. A long reply is deleted
//! when its number leaves the window, since the next in its slot may be short, or never come.

use std::ops::Bound::{Excluded, Unbounded};
use std::ops::{ControlFlow, RangeInclusive};
use std::time::Duration;

use abreast_log::varint;
use abreast_resp::{Protocol, Reply};
use abreast_store::Versioned;
use abreast_view::{
    ByName, Direction, HashedKey, Interrupted, ONCE_IN_USE, OnceHead, OnceTable, View,
};
use arrayvec::ArrayVec;

use super::ticket::{ClientId, Ticket};

/// How many of a client's latest numbers are remembered.
const WINDOW: u64 = 1024;
const GROUP: u64 = OnceHead::GROUP;
/// A longer reply is an object of its own.
pub(super) const MAX_SHORT_REPLY: usize = 48;
const RESP3: u8 = 0x80;

/// A repeat writes the time of last use again only if the stored one is this old.
pub(super) const RENEW_SECONDS: u64 = 30;
/// How long a client is remembered after its last use.
pub(super) const KEEP: Duration = Duration::from_secs(600);

/// The first byte of each kind's fields.
const HEAD: u8 = OnceHead::KIND;
const EARLIER_GROUP: u8 = 1;
const LONG_REPLY: u8 = 2;
/// The one field of [`ONCE_IN_USE`].
const IN_USE: &[u8] = b"u";

const WHOLE: &str = "a client's stored objects are whole";

impl ClientId {
    pub(super) fn head_field(self) -> [u8; 11] {
        let mut field = [HEAD; 11];
        field[1..].copy_from_slice(&self.0);
        field
    }

    fn group_field(self, index: u64) -> [u8; 13] {
        self.slot_field(EARLIER_GROUP, index % (WINDOW / GROUP))
    }

    fn reply_field(self, number: u64) -> [u8; 13] {
        self.slot_field(LONG_REPLY, number % WINDOW)
    }

    /// The slot lies in the middle of the id, since the store searches by a field's first eight bytes.
    fn slot_field(self, kind: u8, slot: u64) -> [u8; 13] {
        let mut field = [kind; 13];
        field[1..6].copy_from_slice(&self.0[..5]);
        field[6..8].copy_from_slice(&(slot as u16).to_be_bytes());
        field[8..].copy_from_slice(&self.0[5..]);
        field
    }
}

/// The entries of one group.
#[derive(Default)]
struct Entries(ArrayVec<u8, { GROUP as usize * (2 + MAX_SHORT_REPLY) }>);

impl Entries {
    fn extend(&mut self, bytes: &[u8]) {
        self.0.try_extend_from_slice(bytes).expect("a group has one entry for each number");
    }

    fn set(&mut self, stored: &[u8]) {
        self.0.clear();
        self.extend(stored);
    }

    /// The protocol of the reply to `number`, and the reply unless it is long.
    fn find(&self, number: u64) -> Option<(Protocol, &[u8])> {
        let mut rest = &self.0[..];
        while let Some(tag) = rest.split_off_first() {
            let reply = varint::take_bytes(&mut rest).expect(WHOLE);
            if u64::from(tag & !RESP3) == number % GROUP {
                let protocol = if tag & RESP3 == 0 { Protocol::Resp2 } else { Protocol::Resp3 };
                return Some((protocol, reply));
            }
        }
        None
    }

    fn add(&mut self, number: u64, protocol: Protocol, reply: &[u8]) {
        let tag = (number % GROUP) as u8 | if protocol == Protocol::Resp3 { RESP3 } else { 0 };
        self.extend(&[tag, reply.len() as u8]);
        self.extend(reply);
    }

    /// Writes an object that has `numbers` and then these entries.
    fn write(
        &self,
        view: &mut (impl View + ?Sized),
        (table, field): (HashedKey<'_>, &[u8]),
        numbers: &[u64],
    ) {
        let mut front = ArrayVec::<u8, 30>::new();
        numbers.iter().for_each(|number| varint::encode(*number, |byte| front.push(byte)));
        view.write(table, field, &[&front, &self.0]);
    }
}

/// Whether a number has been used.
pub(super) enum Seen {
    Never,
    Before,
    /// It is too low to tell.
    TooOld,
}

/// What one attempt has read of a ticket's client.
pub(super) struct History<'a> {
    ticket: &'a Ticket,
    head: OnceHead,
    /// The entries in the head.
    newest: Entries,
    /// Those of the ticket's group, if that is an earlier one.
    earlier: Option<Box<Entries>>,
}

impl<'a> History<'a> {
    pub(super) fn new(ticket: &'a Ticket) -> Self {
        Self { ticket, head: OnceHead::default(), newest: Entries::default(), earlier: None }
    }

    fn number(&self) -> u64 {
        self.ticket.number.get()
    }

    fn is_too_old(&self) -> bool {
        self.number() + WINDOW <= self.head.highest
            || self.head.is_trimmed && self.number() < self.head.lowest
    }

    fn load(&mut self, view: &mut (impl Versioned + ?Sized)) -> Result<(), Interrupted> {
        let (table, client) = (self.ticket.table(), self.ticket.client);
        view.read_shared(table, &client.head_field(), &mut |mut value| {
            self.head = OnceHead::take(&mut value);
            self.newest.set(value);
        })?;
        let index = self.number() / GROUP;
        if index < self.head.highest / GROUP && !self.is_too_old() {
            self.earlier = Some(self.read_earlier(view, index)?.into());
        }
        Ok(())
    }

    fn read_earlier(
        &self,
        view: &mut (impl Versioned + ?Sized),
        index: u64,
    ) -> Result<Entries, Interrupted> {
        let mut entries = Entries::default();
        view.read_shared(
            self.ticket.table(),
            &self.ticket.client.group_field(index),
            &mut |mut value| {
                // Otherwise the slot still has a group that has left the window.
                if varint::take(&mut value) == Some(index) {
                    entries.set(value);
                }
            },
        )?;
        Ok(entries)
    }

    /// Deletes the long replies that the ticket's number moves the window past.
    fn drop_long_replies(&self, view: &mut (impl Versioned + ?Sized)) -> Result<(), Interrupted> {
        let first = self.head.lowest.max((self.head.highest + 1).saturating_sub(WINDOW));
        match self.number().checked_sub(WINDOW) {
            // The usual step needs no read.
            Some(last) if last == first => {
                view.erase(self.ticket.table(), &self.ticket.client.reply_field(last));
                Ok(())
            }
            Some(last) if last > first => {
                self.drop_among(view, first..=last.min(self.head.highest))
            }
            _ => Ok(()),
        }
    }

    fn drop_among(
        &self,
        view: &mut (impl Versioned + ?Sized),
        numbers: RangeInclusive<u64>,
    ) -> Result<(), Interrupted> {
        for index in numbers.start() / GROUP..=numbers.end() / GROUP {
            let is_earlier = index < self.head.highest / GROUP;
            let earlier = is_earlier.then(|| self.read_earlier(view, index)).transpose()?;
            let entries = earlier.as_ref().unwrap_or(&self.newest);
            for number in index * GROUP..(index + 1) * GROUP {
                if numbers.contains(&number) && matches!(entries.find(number), Some((_, []))) {
                    view.erase(self.ticket.table(), &self.ticket.client.reply_field(number));
                }
            }
        }
        Ok(())
    }

    fn entry(&self) -> Option<(Protocol, &[u8])> {
        let entries = self.earlier.as_deref().unwrap_or(&self.newest);
        (self.number() <= self.head.highest).then(|| entries.find(self.number()))?
    }

    pub(super) fn is_used(&mut self, view: &mut impl Versioned) -> Result<bool, Interrupted> {
        self.load(view).map(|()| self.is_too_old() || self.entry().is_some())
    }

    /// Reads the client's objects. If the number has been seen before, it writes the saved reply.
    pub(super) fn look_up(
        &mut self,
        view: &mut (impl Versioned + ?Sized),
        reply: &mut Reply<'_>,
    ) -> Result<Seen, Interrupted> {
        self.load(view)?;
        match self.entry() {
            _ if self.is_too_old() => return Ok(Seen::TooOld),
            None => return Ok(Seen::Never),
            Some((protocol, [])) => {
                let field = self.ticket.client.reply_field(self.number());
                let mut copy = |long: &[u8]| reply.translated(long, protocol);
                if !view.read_shared(self.ticket.table(), &field, &mut copy)? {
                    // Otherwise this is a slow run, and it has been deleted since the head was read.
                    return self.head.is_trimmed.then_some(Seen::TooOld).ok_or(Interrupted::Retry);
                }
            }
            Some((protocol, short)) => reply.translated(short, protocol),
        }
        Ok(Seen::Before)
    }

    /// Saves the reply to a number that has [never](Seen::Never) been seen.
    pub(super) fn save(
        &mut self,
        view: &mut (impl Versioned + ?Sized),
        mut reply: &[u8],
        protocol: Protocol,
    ) -> Result<(), Interrupted> {
        let (table, client, number) = (self.ticket.table(), self.ticket.client, self.number());
        // The request's own flush may have trimmed what was read before it.
        if view.has_cleared_all() {
            *self = Self::new(self.ticket);
            self.load(view)?;
            if self.is_too_old() {
                return Ok(());
            }
        }
        if self.head.highest == 0 {
            note_use(view)?;
            (self.head.lowest, self.head.highest) = (number, number);
        }
        if self.head.has_long_replies {
            self.drop_long_replies(view)?;
        }
        if reply.len() > MAX_SHORT_REPLY {
            view.write(table, &client.reply_field(number), &[std::mem::take(&mut reply)]);
            self.head.has_long_replies = true;
        }
        let (index, newest_index) = (number / GROUP, self.head.highest / GROUP);
        if let Some(earlier) = &mut self.earlier {
            earlier.add(number, protocol, reply);
            earlier.write(view, (table, &client.group_field(index)), &[index]);
        } else {
            if index > newest_index {
                let field = client.group_field(newest_index);
                self.newest.write(view, (table, &field), &[newest_index]);
                self.newest.0.clear();
            }
            self.newest.add(number, protocol, reply);
        }
        self.head.lowest = self.head.lowest.min(number);
        self.head.highest = self.head.highest.max(number);
        self.write_head(view);
        Ok(())
    }

    /// Counts a request that saves nothing as a use of the client, if that is known.
    pub(super) fn renew(&mut self, view: &mut (impl Versioned + ?Sized)) {
        let is_due = view.count_from_ms() / 1000 >= self.head.used_at_seconds + RENEW_SECONDS;
        if self.head.highest > 0 && is_due {
            self.write_head(view);
        }
    }

    fn write_head(&mut self, view: &mut (impl Versioned + ?Sized)) {
        self.head.used_at_seconds = view.count_from_ms() / 1000;
        let field = self.ticket.client.head_field();
        self.newest.write(view, (self.ticket.table(), &field), &self.head.numbers());
    }
}

/// Whether `ONCE` has ever been used. That never becomes false again, so it is read with no lock.
pub(super) fn is_in_use(view: &mut (impl Versioned + ?Sized)) -> Result<bool, Interrupted> {
    view.peek(ONCE_IN_USE, IN_USE, &mut |_| {})
}

fn note_use(view: &mut (impl Versioned + ?Sized)) -> Result<(), Interrupted> {
    if !is_in_use(view)? {
        view.declare_name(ONCE_IN_USE)?;
        view.put(ONCE_IN_USE, IN_USE, b"");
    }
    Ok(())
}

/// Looks at up to `count` clients of `table`, from those `after` one on. Returns the idle ones, and
/// the last that it looked at if there may be more.
pub(super) fn idle_clients(
    view: &mut impl View,
    (table, after): (OnceTable, Option<ClientId>),
    mut count: usize,
    idle_before: u64,
) -> Result<(Vec<ClientId>, Option<ClientId>), Interrupted> {
    let (mut idle, mut last, start) = (Vec::new(), None, after.map(ClientId::head_field));
    let start = start.as_ref().map_or(Unbounded, |field| Excluded(&field[..]));
    let heads = (start, Excluded(&[HEAD + 1][..]));
    view.scan(table.key(), heads, Direction::Forward, &mut |field, mut value| {
        let client = ClientId(field[1..].try_into().expect(WHOLE));
        idle.extend(OnceHead::take(&mut value).is_idle(idle_before).then_some(client));
        count -= 1;
        last = (count == 0).then_some(client);
        if count == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })?;
    Ok((idle, last))
}

/// Deletes all of a client's objects if it is still idle, and returns how many deletions that took.
pub(super) fn forget_if_idle(
    view: &mut dyn Versioned,
    table: HashedKey<'_>,
    client: ClientId,
    idle_before: u64,
) -> Result<usize, Interrupted> {
    let mut head = None;
    view.read(table, &client.head_field(), &mut |mut value| {
        head = Some(OnceHead::take(&mut value))
    })?;
    let Some(head) = head.filter(|head| head.is_idle(idle_before)) else { return Ok(0) };
    let groups = (head.lowest / GROUP..head.highest / GROUP).take((WINDOW / GROUP) as usize);
    let long_replies = if head.has_long_replies { WINDOW as usize } else { 0 };
    let numbers = (head.lowest..=head.highest).take(long_replies);
    let fields = (groups.map(|index| client.group_field(index)))
        .chain(numbers.map(|number| client.reply_field(number)));
    view.erase(table, &client.head_field());
    let mut deletions = 1;
    for field in fields {
        view.erase(table, &field);
        deletions += 1;
    }
    Ok(deletions)
}
