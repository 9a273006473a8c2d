//! Guesses, from a command's arguments alone, at the fields that it will touch if its collection
//! has spilled. A store uses them to fetch early. A wrong guess only wastes a little time.
//! They are right for a map that is still in its first generation, as most are.

use abreast_view::HashSecret;
use abreast_view::prefetch::{FieldsOf, Likely, MemberHint};

use super::Score;
use super::field::{order_field, sort_key};
use super::hashed::Hashed;
use super::header::may_have_members;
use super::long_members::is_long;
use crate::args::{Rest, float};

/// Below and above every field.
const FRONT: &[u8] = &[0];
const BACK: &[u8] = &[0xff];

/// Where in its first key a command starts to work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hint {
    /// At the member that this argument names.
    Member(usize),
    /// At the member that the second argument names. All the later arguments are members too.
    Members,
    /// At the last arguments' member, and at the place that their score gives it.
    Scored,
    /// At the lowest score.
    Lowest,
    /// At the highest score.
    Highest,
    /// At the end of a sorted set that `ZRANGE`'s first rank counts from.
    Ranked,
    /// At the front of a list.
    Front,
    /// At the back of a list.
    Back,
    /// At the end of a list that the first index counts from.
    Indexed,
}

impl Hint {
    /// Passes on the field of every member that `args` name.
    pub(crate) fn members(self, secret: &HashSecret, args: Rest, mut each: impl FnMut(&[u8])) {
        let each = |member: &&[u8]| each(&Hashed::default().field(secret, member));
        match self {
            Self::Member(at) => args[at..].iter().step_by(2).for_each(each),
            Self::Members => args[2..].iter().for_each(each),
            Self::Scored => args[3..].iter().rev().step_by(2).for_each(each),
            _ => {}
        }
    }

    /// For a command of `argc` words, each of which is given by `word`. It must accept so many.
    #[inline(always)]
    pub(crate) fn of<'a>(self, argc: usize, word: impl Fn(usize) -> &'a [u8]) -> MemberHint<'a> {
        let counts_from_back = || word(2).starts_with(b"-");
        let at = |place| ([place, &[][..]], place_only as FieldsOf);
        let (words, fields) = match self {
            Self::Member(at) => ([word(at), &[]], member_only as FieldsOf),
            Self::Members => ([word(2), &[]], member_only as FieldsOf),
            Self::Scored => ([word(argc - 1), word(argc - 2)], member_and_rank as FieldsOf),
            Self::Lowest => ([&[][..]; 2], lowest as FieldsOf),
            Self::Ranked
                if (4..argc).any(|at| word(at).eq_ignore_ascii_case(b"rev"))
                    == counts_from_back() =>
            {
                ([&[][..]; 2], lowest as FieldsOf)
            }
            Self::Highest | Self::Back | Self::Ranked => at(BACK),
            Self::Front => at(FRONT),
            Self::Indexed => at(if counts_from_back() { BACK } else { FRONT }),
        };
        MemberHint { words, fields }
    }
}

type Each<'a> = dyn FnMut(Likely<'_>) + 'a;

fn member_only(header: &[u8], secret: &HashSecret, [member, _]: [&[u8]; 2], each: &mut Each) {
    if may_have_members(header) {
        each(Likely::Member(&Hashed::default().field(secret, member)));
    }
}

fn member_and_rank(header: &[u8], secret: &HashSecret, words: [&[u8]; 2], each: &mut Each) {
    if may_have_members(header) {
        member_only(header, secret, words, each);
        // A long one would be copied twice, outside any budget.
        if !is_long(words[0])
            && let Ok(score) = float(words[1])
        {
            each(Likely::Place(&order_field(0, &sort_key(Score::new(score), words[0]))));
        }
    }
}

fn lowest(header: &[u8], _: &HashSecret, _: [&[u8]; 2], each: &mut Each) {
    if may_have_members(header) {
        each(Likely::Place(&order_field(0, &[])));
    }
}

fn place_only(header: &[u8], _: &HashSecret, [place, _]: [&[u8]; 2], each: &mut Each) {
    if may_have_members(header) {
        each(Likely::Place(place));
    }
}
