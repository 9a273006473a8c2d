//! What clients ask for.
//!
//! All clients share the albums. The newest is hot, and old ones are still read and written after
//! the store has had to evict them.

use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::large::{self, LARGE, any_life};
use crate::command::{Command, Key, Span, Verb};
use crate::history::{Operation, Outcome};

/// The newest album gives way to another after this many writes.
const HOT_WRITES: u32 = 150;
/// No album gets many more writes than this, since every block rewrites its trail.
const MAX_WRITES: u32 = 600;
/// Each bare write that may have been lost multiplies the judge's work on its album.
const MAX_FLOATING_BARE: u32 = 2;

#[derive(Clone, Copy, Default)]
struct Usage {
    writes: u32,
    /// Bare writes that are in flight, or were never answered.
    floating_bare: u32,
}

pub(super) struct Workload {
    /// By album. Never empty.
    usage: Mutex<Vec<Usage>>,
    /// Whether most commands are those of [`large`].
    has_large_keys: bool,
}

impl Workload {
    pub(super) fn new(has_large_keys: bool) -> Self {
        Self { usage: Mutex::new(vec![Usage::default()]), has_large_keys }
    }

    pub(super) fn albums(&self) -> u32 {
        self.usage.lock().len() as u32
    }

    pub(super) fn pick_album(&self, rng: &mut StdRng) -> u32 {
        let usage = self.usage.lock();
        let reach = *[1, 8, usage.len()].choose(rng).expect("not empty");
        rng.random_range(usage.len().saturating_sub(reach)..usage.len()) as u32
    }

    /// Makes a write, on `album` if that has room. It must be given back to [`Self::settle`].
    pub(super) fn write(&self, id: u64, mut album: u32, rng: &mut StdRng) -> Operation {
        let mut usage = self.usage.lock();
        if usage[album as usize].writes >= MAX_WRITES {
            album = usage.len() as u32 - 1;
        }
        let floating_bare = &mut usage[album as usize].floating_bare;
        if *floating_bare < MAX_FLOATING_BARE && rng.random_bool(0.4) {
            *floating_bare += 1;
            let write = if self.is_large(rng) { large::bare_write } else { typed_write };
            return Operation { id, album, commands: vec![write(id, rng)], ..Operation::default() };
        }
        drop(usage);
        let mut block = writing_block(id, album, rng);
        if self.is_large(rng) {
            block.commands.extend(large::writes_in_block(id, rng));
        }
        block
    }

    pub(super) fn read(&self, id: u64, album: u32, rng: &mut StdRng) -> Operation {
        let mut operation = read(id, album, rng);
        if self.is_large(rng) {
            operation.commands[0] = large::read(rng);
        }
        operation
    }

    /// Draws nothing unless large keys are on, so that they do not change what other seeds give.
    fn is_large(&self, rng: &mut StdRng) -> bool {
        self.has_large_keys && rng.random_bool(0.7)
    }

    pub(super) fn settle(&self, operation: &Operation) {
        if !operation.is_write() {
            return;
        }
        let mut usage = self.usage.lock();
        let album = &mut usage[operation.album as usize];
        album.floating_bare -= u32::from(!operation.block && !operation.is_floating());
        album.writes += u32::from(!matches!(operation.outcome, Outcome::Refused(_)));
        if usage.last().is_some_and(|newest| newest.writes >= HOT_WRITES) {
            usage.push(Usage::default());
        }
    }
}

pub(super) fn writing_block(id: u64, album: u32, rng: &mut StdRng) -> Operation {
    let mut commands = vec![Command(Key::Trail, Verb::Append(id))];
    for _ in 0..rng.random_range(1..=4) {
        match rng.random_range(0..10) {
            0..6 => commands.push(typed_write(id, rng)),
            6 => commands.push(typed_read(rng)),
            7 => commands.push(scratch_read(rng)),
            _ => commands.extend(scratch_writes(id, rng).map(|verb| Command(Key::Scratch, verb))),
        }
    }
    Operation { id, album, block: true, commands, ..Operation::default() }
}

fn read(id: u64, album: u32, rng: &mut StdRng) -> Operation {
    let block = rng.random_bool(0.5);
    let mut commands = vec![typed_read(rng)];
    if block {
        commands.extend([Command(Key::Trail, Verb::Strlen), typed_read(rng), scratch_read(rng)]);
    }
    Operation { id, album, block, commands, ..Operation::default() }
}

/// Reads all that an album holds.
pub(super) fn read_back(id: u64, album: u32) -> Operation {
    let keys = [Key::Trail, Key::Counter, Key::Text, Key::Hash, Key::Set, Key::Sorted, Key::List];
    let verbs =
        [Verb::Get, Verb::Get, Verb::Get, Verb::Hgetall, Verb::Smembers, Verb::Zall, Verb::Lall];
    let typed = keys.into_iter().zip(verbs).map(|(key, verb)| Command(key, verb));
    let scratch = verbs[2..].iter().map(|&verb| Command(Key::Scratch, verb));
    let commands = typed.chain(scratch).collect();
    Operation { id, album, block: true, commands, ..Operation::default() }
}

/// From so few that writes often collide or change nothing; sometimes from a large collection.
fn any_member(rng: &mut StdRng) -> u32 {
    let among = if rng.random_bool(0.8) { 12 } else { LARGE };
    rng.random_range(0..among)
}

fn any_span(rng: &mut StdRng) -> Span {
    let most = match rng.random_range(0..1000) {
        0 => LARGE,
        1..10 => 300,
        _ => 2,
    };
    Span(any_member(rng), rng.random_range(1..=most))
}

/// A write that suits its key's type, and so cannot fail.
fn typed_write(id: u64, rng: &mut StdRng) -> Command {
    let (key, verb) = match rng.random_range(0..28) {
        0..4 => (Key::Counter, Verb::IncrBy(rng.random_range(1..1000))),
        4 => (Key::Text, Verb::Set(id)),
        5..7 => (Key::Text, Verb::SetNx(id)),
        7 => (Key::Text, Verb::SetPx(id, any_life(rng))),
        8..11 => (Key::Hash, Verb::Hset(any_span(rng), id)),
        11..13 => (Key::Hash, Verb::Hdel(any_member(rng))),
        13..16 => (Key::Set, Verb::Sadd(any_span(rng))),
        16..18 => (Key::Set, Verb::Srem(any_member(rng))),
        18..21 => (Key::Sorted, Verb::Zadd(any_span(rng), id)),
        21..23 => (Key::Sorted, Verb::Zrem(any_member(rng))),
        23..25 => (Key::List, Verb::Rpush(any_span(rng).1, id)),
        25..27 => (Key::List, Verb::Lpop),
        _ => {
            let keys = [Key::Counter, Key::Text, Key::Hash, Key::Set, Key::Sorted, Key::List];
            (*keys.choose(rng).expect("not empty"), Verb::Del)
        }
    };
    Command(key, verb)
}

/// Writes that change a key's type, fail on the wrong one, and give collections deadlines.
fn scratch_writes(id: u64, rng: &mut StdRng) -> impl Iterator<Item = Verb> + use<> {
    let span = any_span(rng);
    let fills = [
        Verb::Set(id),
        Verb::Hset(span, id),
        Verb::Sadd(span),
        Verb::Zadd(span, id),
        Verb::Rpush(span.1, id),
    ];
    let before = rng.random_bool(0.3).then_some(Verb::Del);
    let after = [Some(Verb::Pexpire(any_life(rng))), Some(Verb::Persist), None, None];
    [before, fills.choose(rng).copied(), after[rng.random_range(0..after.len())]]
        .into_iter()
        .flatten()
}

fn typed_read(rng: &mut StdRng) -> Command {
    let (key, verb) = match rng.random_range(0..20) {
        0..2 => (Key::Trail, Verb::Strlen),
        2..4 => (Key::Counter, Verb::Get),
        4..7 => (Key::Text, Verb::Get),
        7..9 => (Key::Hash, Verb::Hget(any_member(rng))),
        9 => (Key::Hash, Verb::Hlen),
        10 => (Key::Hash, Verb::Hgetall),
        11..13 => (Key::Set, Verb::Sismember(any_member(rng))),
        13 => (Key::Set, Verb::Scard),
        14 => (Key::Set, Verb::Smembers),
        15 => (Key::Sorted, Verb::Zcard),
        16..18 => (Key::Sorted, Verb::Ztop),
        18 => (Key::List, Verb::Llen),
        _ => (Key::List, Verb::Lall),
    };
    Command(key, verb)
}

fn scratch_read(rng: &mut StdRng) -> Command {
    let verbs =
        [Verb::Type, Verb::Type, Verb::Get, Verb::Hgetall, Verb::Smembers, Verb::Ztop, Verb::Lall];
    Command(Key::Scratch, *verbs.choose(rng).expect("not empty"))
}
