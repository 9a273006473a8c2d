//! Writes that meet on other hot keys than an album's: several at once, busy sorted sets, and many keys each.

use rand::Rng;
use rand::rngs::SmallRng;

use super::word::Word;
use super::{Commands, Dataset, Shape};

/// How many funds there are. Their credit sums to zero.
pub const FUNDS: u8 = 16;
const CHARTS: u8 = 4;
/// Of each chart. Each doubling of rank gets as many votes as another.
const ENTRIES: f64 = 4096.0;

/// One such write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Contended {
    /// A user has the first of `count` funds pay each of the others, and the payer is ranked.
    Transfer {
        /// Who asks for it.
        user: u32,
        /// They need not differ.
        funds: [u8; 4],
        /// From two to four.
        count: u8,
    },
    /// A user votes for an entry of a chart.
    Vote {
        /// Who votes.
        user: u32,
        /// In which chart.
        chart: u8,
        /// For what.
        entry: u16,
    },
    /// An announcement goes into the inboxes of `count` users in a row, and a fund counts it.
    Announce {
        /// The first of them.
        user: u32,
        /// How many.
        count: u8,
        /// Names it.
        id: u64,
    },
}

impl Contended {
    /// Picks one, as often as the shape says. It draws nothing if that is never.
    pub(super) fn pick(shape: &Shape, rng: &mut SmallRng) -> Option<Self> {
        let mut is_picked = |share| share > 0.0 && rng.random_bool(share);
        let shares = [shape.crossing_share, shape.chart_share, shape.wide_share];
        let kind = shares.into_iter().position(&mut is_picked)?;
        let user = rng.random_range(0..shape.users);
        Some(match kind {
            0 => {
                let funds = [(); 4].map(|()| rng.random_range(0..FUNDS));
                Self::Transfer { user, funds, count: rng.random_range(2..=4) }
            }
            1 => {
                let entry = ENTRIES.powf(rng.random()) as u16;
                Self::Vote { user, chart: rng.random_range(0..CHARTS), entry }
            }
            _ => Self::Announce { user, count: rng.random_range(20..=100), id: rng.random() },
        })
    }

    pub(super) fn commands(self, data: &Dataset, now: &Word, out: &mut impl Commands) {
        let user_key = |user: u64, part| Word::key(data, "user:", user, part);
        match self {
            Self::Transfer { user, funds, count } => {
                let paid: &[u8] = [b"-1", b"-2", b"-3"][usize::from(count) - 2];
                out.push(&[b"HINCRBY", &fund_key(data, funds[0]), b"credit", paid]);
                for payee in &funds[1..count.into()] {
                    out.push(&[b"HINCRBY", &fund_key(data, *payee), b"credit", b"1"]);
                }
                let payer = Word::number(funds[0].into());
                out.push(&[b"ZINCRBY", &Word::key(data, "payers:", 0, ""), b"1", &payer]);
                out.push(&[b"HINCRBY", &user_key(user.into(), ""), b"paid", b"1"]);
            }
            Self::Vote { user, chart, entry } => {
                let entry = Word::number(entry.into());
                out.push(&[b"HINCRBY", &user_key(user.into(), ""), b"votes", b"1"]);
                out.push(&[b"HSET", &user_key(user.into(), ":voted"), b"last", &entry]);
                out.push(&[b"ZINCRBY", &Word::key(data, "chart:", chart.into(), ""), b"1", &entry]);
            }
            Self::Announce { user, count, id } => {
                for user in (u64::from(user)..).take(count.into()) {
                    out.push(&[b"ZADD", &user_key(user, ":inbox"), now, &Word::number(id)]);
                }
                out.push(&[b"HINCRBY", &fund_key(data, user as u8 % FUNDS), b"news", b"1"]);
            }
        }
    }

    pub(super) fn objects(self) -> u64 {
        match self {
            Self::Transfer { count, .. } => 2 + u64::from(count),
            Self::Vote { .. } => 3,
            Self::Announce { count, .. } => 1 + u64::from(count),
        }
    }
}

/// Gives the commands that read every fund's credit.
pub(super) fn read_funds(data: &Dataset, out: &mut impl Commands) {
    (0..FUNDS).for_each(|fund| out.push(&[b"HGET", &fund_key(data, fund), b"credit"]));
}

fn fund_key(data: &Dataset, fund: u8) -> Word {
    Word::key(data, "fund:", fund.into(), "")
}
