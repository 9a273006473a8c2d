//! Finding a command in the table by its name.

use std::sync::LazyLock;

use crate::command::Command;
use crate::table;

/// Several times the number of commands, so that most are found at the first probe.
const SLOTS: usize = 512;

/// Each command is beside its [`spelling`], so that finding it reads one line of memory.
static BY_NAME: LazyLock<[Option<(u128, &Command)>; SLOTS]> = LazyLock::new(|| {
    let mut slots = [None; SLOTS];
    for command in Command::all() {
        let spelling = spelling(command.name.as_bytes()).expect("a name is at most 16 letters");
        let free = probes(spelling).find(|&slot| slots[slot].is_none());
        slots[free.expect("probing never ends")] = Some((spelling, command));
    }
    slots
});

/// A name as a number, whatever its case. Only letters give the number of a name of letters.
#[inline]
fn spelling(name: &[u8]) -> Option<u128> {
    let add = |spelling: u128, byte: &u8| spelling << 8 | u128::from(byte | 0x20);
    (name.len() <= size_of::<u128>()).then(|| name.iter().fold(0, add))
}

#[inline]
fn probes(spelling: u128) -> impl Iterator<Item = usize> {
    let hash = (spelling as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - SLOTS.ilog2());
    (hash as usize..).map(|slot| slot % SLOTS)
}

impl Command {
    /// The command of this name, in either case.
    #[inline]
    pub fn find(name: &[u8]) -> Option<&'static Self> {
        let (slots, wanted) = (&*BY_NAME, spelling(name)?);
        let mut candidates = probes(wanted).map_while(|slot| slots[slot]);
        candidates.find(|(spelling, _)| *spelling == wanted).map(|(_, command)| command)
    }

    /// Every command.
    pub fn all() -> impl Iterator<Item = &'static Self> {
        table::GROUPS.iter().flat_map(|group| group.commands)
    }
}
