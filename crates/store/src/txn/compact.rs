//! The writes of a transaction that has very many, in little more memory than its record will take.
//! It answers as the [usual form](super::indexed_record) does, but has its keys in the order of their shards.

use abreast_budget::OverBudget;
use abreast_log::{Position, Write, varint};
use abreast_view::{Direction, HEADER, HashSecret};
use smallvec::SmallVec;

use crate::key::{Key, SHARDS};
use crate::mvcc::install::apply;
use crate::mvcc::pages::Window;
use crate::mvcc::rows::Context;
use crate::mvcc::shard::Shard;
use crate::txn::indexed_record::Member;
use crate::txn::lock_set::Locks;
use crate::txn::table::{Entry, Table};

const HEADER_WRITTEN: u8 = 1;
const HEADER_PRESENT: u8 = 2;
/// A header has been put, even if it was deleted afterwards.
const WAS_PUT: u8 = 4;
/// The members that the key had before the transaction are gone.
const CLEARED: u8 = 8;
const HAS_SPACE: u8 = 16;

/// What was written to one key. It is stored as its flags, its space if it has one, and its header.
#[derive(Clone, Copy, Default)]
struct State<'a> {
    flags: u8,
    /// Where its members are.
    space: Option<u32>,
    header: &'a [u8],
}

impl<'a> State<'a> {
    fn decode(value: Option<&'a [u8]>) -> Self {
        let Some((&flags, mut header)) = value.and_then(<[u8]>::split_first) else {
            return Self::default();
        };
        let space = (flags & HAS_SPACE != 0).then(|| header.split_off(..4)).flatten();
        let space = space.map(|bytes| u32::from_le_bytes(bytes.try_into().expect("it has four")));
        Self { flags, space, header }
    }

    fn has(self, flag: u8) -> bool {
        self.flags & flag != 0
    }

    fn header(self) -> Option<Option<&'a [u8]>> {
        self.has(HEADER_WRITTEN).then_some(self.has(HEADER_PRESENT).then_some(self.header))
    }
}

/// The size of some writes in a record.
#[derive(Default)]
pub(super) struct Size {
    /// Without their tags and lengths.
    pub(super) least: usize,
    pub(super) exact: usize,
}

impl Size {
    fn add(&mut self, bytes: &[u8]) {
        self.least += bytes.len();
        self.exact += varint::size(bytes.len() as u64) + bytes.len();
    }
}

pub(super) struct Compact {
    secret: HashSecret,
    /// Each key's [`State`], in the space of its shard's number.
    keys: Table,
    /// Each key that has any has a space of its own.
    members: Table,
    spaces: u32,
}

impl Compact {
    pub(super) fn new(secret: HashSecret) -> Self {
        Self { secret, keys: Table::default(), members: Table::default(), spaces: 0 }
    }

    pub(super) fn memory_bytes(&self) -> usize {
        self.keys.memory_bytes() + self.members.memory_bytes()
    }

    fn state(&self, key: Key<'_>) -> State<'_> {
        State::decode(self.keys.get((key.shard() as u32, key.bytes)).flatten())
    }

    /// Stores a key's state, whose header is `parts` laid end to end.
    fn put_state(
        &mut self,
        key: Key<'_>,
        (flags, space): (u8, Option<u32>),
        parts: &[&[u8]],
    ) -> Result<(), OverBudget> {
        let mut front = SmallVec::<[u8; 8]>::from_slice(&[flags]);
        front.extend(space.into_iter().flat_map(u32::to_le_bytes));
        let mut all = SmallVec::<[&[u8]; 8]>::from_slice(&[&front]);
        all.extend_from_slice(parts);
        self.keys.set((key.shard() as u32, key.bytes), Some(&all))
    }

    /// Gives a key a flag that it lacks. Returns its space.
    fn add_flag(&mut self, key: Key<'_>, flag: u8) -> Result<Option<u32>, OverBudget> {
        let state = self.state(key);
        if state.has(flag) {
            return Ok(state.space);
        }
        let mut copy = abreast_budget::Charge::default();
        copy.add(state.header.len())?;
        let (flags, mut space, header) = (state.flags | flag, state.space, state.header.to_vec());
        if flag == HAS_SPACE {
            space = Some(self.spaces);
            self.spaces += 1;
        }
        self.put_state(key, (flags, space), &[&header]).map(|()| space)
    }

    pub(super) fn get(&self, key: Key<'_>, field: &[u8]) -> Option<Option<&[u8]>> {
        let state = self.state(key);
        if field == HEADER {
            return state.header();
        }
        let own = state.space.and_then(|space| self.members.get((space, field)));
        own.or(state.has(CLEARED).then_some(None))
    }

    pub(super) fn set(
        &mut self,
        key: Key<'_>,
        field: &[u8],
        value: Option<&[&[u8]]>,
    ) -> Result<(), OverBudget> {
        if field != HEADER {
            let space = self.add_flag(key, HAS_SPACE)?.expect("it has just been given one");
            return self.members.set((space, field), value);
        }
        let State { flags, space, .. } = self.state(key);
        let flags = match value {
            Some(_) => flags | HEADER_WRITTEN | HEADER_PRESENT | WAS_PUT,
            None => (flags | HEADER_WRITTEN) & !HEADER_PRESENT,
        };
        self.put_state(key, (flags, space), value.unwrap_or_default())
    }

    pub(super) fn clear_members(&mut self, key: Key<'_>) -> Result<(), OverBudget> {
        self.add_flag(key, CLEARED)?.map_or(Ok(()), |space| self.members.remove_space(space))
    }

    pub(super) fn members<'a>(
        &'a self,
        key: Key<'_>,
        window: &'a Window,
        direction: Direction,
    ) -> (bool, Box<dyn Iterator<Item = Member<'a>> + 'a>) {
        let state = self.state(key);
        let Some(space) = state.space else {
            return (state.has(CLEARED), Box::new(std::iter::empty()));
        };
        let start = (space, &window.start[..]);
        let end = window.end.as_deref().map_or((space + 1, &[][..]), |end| (space, end));
        let member = move |(name, value): Entry<'a>| {
            (start <= name && name < end).then_some((name.1, value))
        };
        let members: Box<dyn Iterator<Item = _>> = match direction {
            Direction::Forward => Box::new(self.members.from(start).map_while(member)),
            Direction::Backward => Box::new(self.members.before(end).map_while(member)),
        };
        (state.has(CLEARED), members)
    }

    pub(super) fn keys(&self) -> impl Iterator<Item = (Key<'_>, Option<bool>)> + Clone {
        self.keys.from((0, &[])).map(|((_, key), state)| {
            (Key::new(&self.secret, key), State::decode(state).header().map(|it| it.is_some()))
        })
    }

    /// Shows `visit` one key's writes as the log has them.
    #[inline]
    fn each_of(&self, key: &[u8], state: State<'_>, mut visit: impl FnMut(Write<'_>)) {
        if state.has(CLEARED) {
            visit(Write::ClearMembers { key });
        }
        if let Some(value) = state.header() {
            visit(Write::Object { key, field: HEADER, value });
        }
        if let Some(space) = state.space {
            let members = self.members.from((space, &[])).take_while(|(name, _)| name.0 == space);
            members.for_each(|((_, field), value)| visit(Write::Object { key, field, value }));
        }
    }

    pub(super) fn each(&self, mut visit: impl FnMut(Write<'_>)) {
        for ((_, key), state) in self.keys.from((0, &[])) {
            self.each_of(key, State::decode(state), &mut visit);
        }
    }

    pub(super) fn encoded_bytes(&self) -> Size {
        let mut size = Size::default();
        for ((_, key), state) in self.keys.from((0, &[])) {
            size.add(key);
            self.each_of(key, State::decode(state), |write| {
                size.exact += 1;
                if let Write::Object { field, value, .. } = write {
                    size.add(field);
                    value.into_iter().for_each(|value| size.add(value));
                }
            });
        }
        size
    }

    /// Applies the writes of the record at `position`, and unlocks every shard.
    pub(super) fn install(&self, locks: &mut Locks<'_>, position: Position, context: Context<'_>) {
        let of_shard = |index: usize| {
            let index = index as u32;
            self.keys.from((index, &[])).take_while(move |(name, _)| name.0 == index)
        };
        assert!((0..SHARDS).all(|index| of_shard(index).next().is_none() || locks.holds(index)));
        locks.release_one_by_one(|index, shard| {
            let mut writes = 0;
            for ((_, bytes), state) in of_shard(index) {
                let (key, state) = (Key::new(&self.secret, bytes), State::decode(state));
                let mut install = |shard: &mut Shard| {
                    self.each_of(bytes, state, |write| {
                        apply(shard, key, position, write, context);
                        writes += 1;
                    });
                };
                if state.header() == Some(None) && !state.has(WAS_PUT) {
                    shard.delete_installed(key, install);
                } else {
                    install(shard);
                }
            }
            writes
        });
    }
}
