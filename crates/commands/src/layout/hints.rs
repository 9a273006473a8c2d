//! Guesses, from a command's arguments alone, at the fields that it will touch if its collection
//! has spilled. A store uses them to fetch early. A wrong guess only wastes a little time.

use abreast_resp::parse_integer;
use abreast_view::HashSecret;

use super::Score;
use super::map::{member_field, score_field};
use crate::args::{Args, float};

/// Below and above every field of a list.
const FRONT: &[u8] = &[0];
const BACK: &[u8] = &[0xff];

/// Where in its first key a command starts to work.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Hint {
    /// At the member that this argument names.
    Member(usize),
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
    /// Passes on the field of every member that `args` name, where each takes `step` arguments.
    pub(crate) fn members(
        self,
        secret: &HashSecret,
        args: Args,
        step: usize,
        mut each: impl FnMut(&[u8]),
    ) {
        let each = |member: &&[u8]| each(&member_field(secret, member));
        match self {
            Self::Member(at) => args[at..].iter().step_by(step).for_each(each),
            Self::Scored => args[3..].iter().rev().step_by(step).for_each(each),
            _ => {}
        }
    }

    /// Passes on the fields, or the places where scans will start. `args` must suit the command.
    pub(crate) fn fields(self, secret: &HashSecret, args: Args, mut each: impl FnMut(&[u8])) {
        let counts_from_back = || parse_integer(args[2]).is_some_and(|index| index < 0);
        match self {
            Self::Member(at) => each(&member_field(secret, args[at])),
            Self::Scored => {
                let [score, member] = args.last_chunk().expect("the arity allows no fewer");
                each(&member_field(secret, member));
                if let Ok(score) = float(score) {
                    each(&score_field(Score::new(score), member));
                }
            }
            Self::Lowest => each(&score_field(Score::MIN, &[])),
            Self::Highest => each(&score_field(Score::MAX, &[])),
            Self::Ranked => {
                let reversed = args[4..].iter().any(|option| option.eq_ignore_ascii_case(b"rev"));
                let end = if reversed == counts_from_back() { Score::MIN } else { Score::MAX };
                each(&score_field(end, &[]));
            }
            Self::Front => each(FRONT),
            Self::Back => each(BACK),
            Self::Indexed => each(if counts_from_back() { BACK } else { FRONT }),
        }
    }
}
