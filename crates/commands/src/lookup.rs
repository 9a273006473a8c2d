//! Finding a command in the table by its name.

use std::sync::LazyLock;

use crate::args::keyword;
use crate::command::Command;
use crate::flags::Flags;
use crate::table;

/// Several times the number of commands, so that most are found at the first probe.
const SLOTS: usize = 1024;
/// No command has a longer name.
const LONGEST_NAME: usize = 32;

#[derive(Clone, Copy)]
struct Slot {
    spelling: Spelling,
    /// Whether only this command's name has that spelling, as is true of a short name of letters.
    is_exact: bool,
    command: &'static Command,
}

/// Each command is beside its [`spelling`], so that finding it reads one line of memory.
static BY_NAME: LazyLock<[Option<Slot>; SLOTS]> = LazyLock::new(|| {
    let mut slots = [None; SLOTS];
    for command in Command::all() {
        let name = command.name.as_bytes();
        let spelling = spelling(name).expect("the name is short enough");
        let is_exact =
            name.len() <= 2 * size_of::<u64>() && name.iter().all(u8::is_ascii_lowercase);
        let free = (home(spelling)..).map(|at| at % SLOTS).find(|&at| slots[at].is_none());
        slots[free.expect("probing never ends")] = Some(Slot { spelling, is_exact, command });
    }
    slots
});

/// A name's length, and up to eight of its first and of its last bytes, whatever their case.
type Spelling = (u8, u64, u64);

#[inline(always)]
fn spelling(name: &[u8]) -> Option<Spelling> {
    const LOWER_CASE: u64 = u64::from_le_bytes([0x20; 8]);
    let half = |bytes: &[u8; 4]| u64::from(u32::from_le_bytes(*bytes));
    let (first, last) = match name.len() {
        4..8 => (half(name.first_chunk()?), half(name.last_chunk()?)),
        len @ 1..4 => (half(&[name[0], name[len / 2], name[len - 1], 0]), 0),
        8..=LONGEST_NAME => {
            (u64::from_le_bytes(*name.first_chunk()?), u64::from_le_bytes(*name.last_chunk()?))
        }
        _ => return None,
    };
    Some((name.len() as u8, first | LOWER_CASE, last | LOWER_CASE))
}

/// The slot at which a search begins.
#[inline(always)]
fn home((_, first, last): Spelling) -> usize {
    let hash = first ^ last.rotate_left(29);
    (hash.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SLOTS.ilog2())) as usize
}

impl Command {
    /// The command of this name, in either case.
    #[inline(always)]
    pub fn find(name: &[u8]) -> Option<&'static Self> {
        let (slots, wanted) = (&*BY_NAME, spelling(name)?);
        let mut at = home(wanted);
        loop {
            let slot = slots[at % SLOTS].as_ref()?;
            if slot.spelling == wanted && (slot.is_exact || slot.command.is_called(name)) {
                return Some(slot.command);
            }
            at += 1;
        }
    }

    #[cold]
    fn is_called(&self, name: &[u8]) -> bool {
        self.name.as_bytes().eq_ignore_ascii_case(name)
    }

    /// The row for a request with these words: its subcommand's if it names one, or else its command's.
    #[inline(always)]
    pub fn of<'a>(words: impl IntoIterator<Item = &'a [u8]>) -> Option<&'static Self> {
        let mut words = words.into_iter();
        let command = Self::find(words.next()?)?;
        if command.has(Flags::MAY_STORE) {
            return Some(command.or_read_only_form(&mut { words }));
        }
        if command.subcommands.is_empty() {
            return Some(command);
        }
        words.next().and_then(|word| command.subcommand(word)).or(Some(command))
    }

    /// Its `_RO` form, which locks nothing, unless one of its `arguments` might ask it to store.
    #[cold]
    fn or_read_only_form(
        &'static self,
        arguments: &mut dyn Iterator<Item = &[u8]>,
    ) -> &'static Self {
        // Beyond these, which no budget counts, any word is taken for an option.
        const MOST_WORDS: usize = 1024;
        let words =
            Vec::from_iter([self.name.as_bytes()].into_iter().chain(arguments.take(MOST_WORDS)));
        let mut keys = 0;
        if self.accepts(words.len()) {
            self.keys.places(&words, words.len(), |_| keys += 1);
        }
        let is_store = |word: &[u8]| matches!(&keyword(word)[..], b"store" | b"storedist");
        let mut rest = words.get(MOST_WORDS).copied().into_iter().chain(arguments);
        let read_only = Self::find([self.name, "_ro"].concat().as_bytes());
        read_only.filter(|_| keys == 1 && !rest.any(is_store)).unwrap_or(self)
    }

    pub(crate) fn subcommand(&self, word: &[u8]) -> Option<&'static Self> {
        let own_name = |row: &Self| &row.name.as_bytes()[self.name.len() + 1..];
        self.subcommands.iter().find(|row| own_name(row).eq_ignore_ascii_case(word))
    }

    /// Every command, without the subcommands.
    pub fn all() -> impl Iterator<Item = &'static Self> {
        table::GROUPS.iter().flat_map(|group| group.commands)
    }
}
