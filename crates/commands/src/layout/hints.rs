//! Guesses, from a command's arguments alone, at the fields that it will touch if its collection
//! has spilled. A store uses them to fetch early. A wrong guess only wastes a little time.
//! They are right for a map that is still in its first generation, as most are.

use abreast_resp::parse_integer;
use abreast_view::HashSecret;

use super::Score;
use super::field::{order_field, sort_key};
use super::hashed::Hashed;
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

    /// Passes on the fields, or the places where scans will start. `args` must suit the command.
    pub(crate) fn fields(self, secret: &HashSecret, args: Rest, mut each: impl FnMut(&[u8])) {
        let counts_from_back = || parse_integer(args[2]).is_some_and(|index| index < 0);
        match self {
            Self::Member(at) => each(&Hashed::default().field(secret, args[at])),
            Self::Members => Self::Member(2).fields(secret, args, each),
            Self::Scored => {
                let [score, member] = args.last_chunk().expect("the arity allows no fewer");
                each(&Hashed::default().field(secret, member));
                // A long one would be copied twice, outside any budget.
                if !is_long(member)
                    && let Ok(score) = float(score)
                {
                    each(&order_field(0, &sort_key(Score::new(score), member)));
                }
            }
            Self::Lowest => each(&order_field(0, &[])),
            Self::Highest | Self::Back => each(BACK),
            Self::Ranked => {
                let reversed = args[4..].iter().any(|option| option.eq_ignore_ascii_case(b"rev"));
                let end = if reversed == counts_from_back() { Self::Lowest } else { Self::Highest };
                end.fields(secret, args, each);
            }
            Self::Front => each(FRONT),
            Self::Indexed => each(if counts_from_back() { BACK } else { FRONT }),
        }
    }
}
