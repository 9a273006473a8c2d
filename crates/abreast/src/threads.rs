//! How many threads serve clients.
//!
//! A node keeps busy connections on as few threads as its load needs. If `peer-listen` is on
//! loopback, the nodes share the machine, so the default is from a quarter of the cores to half, or
//! more under `abreast up` with two or three nodes.

use std::fmt;
use std::num::NonZeroUsize;
use std::str::FromStr;

/// It is written as `8`, or as `8-16`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Threads {
    pub(crate) usual: usize,
    /// While the usual ones are full. It is never less.
    pub(crate) most: usize,
}

impl Threads {
    pub(crate) fn exactly(count: usize) -> Self {
        Self { usual: count, most: count }
    }

    /// For one of so many `nodes` on a machine. Any may become the primary, so each has enough for that. The
    /// fewer they are, the more is usually the primary's: 12 of 32 cores with two nodes, and 8 with four or more.
    pub(crate) fn sharing(cores: usize, nodes: usize) -> Self {
        let usual = (3 * cores / (2 * nodes + 4)).max(cores / 4).max(2);
        Self { usual, most: usual.max(cores / 2) }
    }
}

impl FromStr for Threads {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = |it: &str| it.parse::<NonZeroUsize>().map(usize::from);
        let (usual, most) = text.split_once('-').unwrap_or((text, text));
        match (number(usual), number(most)) {
            (Ok(usual), Ok(most)) if usual <= most => Ok(Self { usual, most }),
            _ => Err("expected a number above zero, or a rising range such as 8-16"),
        }
    }
}

impl fmt::Display for Threads {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}-{}", self.usual, self.most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_number_or_a_rising_range_is_read() {
        assert_eq!("3".parse(), Ok(Threads::exactly(3)));
        assert_eq!(Threads::sharing(32, 4).to_string().parse(), Ok(Threads { usual: 8, most: 16 }));
        for text in ["", "0", "0-4", "4-2", "4-", "-4", "2-4-8"] {
            assert!(text.parse::<Threads>().is_err(), "{text}");
        }
    }
}
