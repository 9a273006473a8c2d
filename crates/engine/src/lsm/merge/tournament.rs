//! Finds the inputs of a merge that stand at the least hash.
//!
//! Each node of a binary tree has the least hash below it, and the set of the inputs that have that.
//! So one pass from a leaf to the root finds all the holders of the next key, with no branch to mispredict.

use std::hint::select_unpredictable;

use crate::RESERVED_HASH;

const BITS: usize = u64::BITS as usize;

#[derive(Clone, Copy)]
struct Node {
    hash: u64,
    /// Beyond 64 inputs, several share a bit.
    inputs: u64,
}

impl Node {
    const ENDED: Self = Self { hash: RESERVED_HASH, inputs: 0 };
}

pub(super) struct Tournament {
    /// The root is at 1, and the second half has a leaf for each input.
    nodes: Vec<Node>,
}

impl Tournament {
    /// For so many `inputs`, which have all ended until they are [placed](Self::place).
    pub(super) fn new(inputs: usize) -> Self {
        Self { nodes: vec![Node::ENDED; 2 * inputs.max(1)] }
    }

    /// Notes the `hash` that an input stands at, or that it has ended.
    #[inline(always)]
    pub(super) fn place(&mut self, input: usize, hash: Option<u64>) {
        let (pairs, _) = self.nodes.as_chunks_mut::<2>();
        let mut own = hash.map_or(Node::ENDED, |hash| Node { hash, inputs: 1 << (input % BITS) });
        let mut at = pairs.len() + input;
        while at > 1 {
            let pair = &mut pairs[at / 2];
            let other = pair[(at ^ 1) % 2];
            pair[at % 2] = own;
            let inputs = select_unpredictable(own.hash <= other.hash, own.inputs, 0)
                | select_unpredictable(other.hash <= own.hash, other.inputs, 0);
            (own, at) = (Node { hash: own.hash.min(other.hash), inputs }, at / 2);
        }
        pairs[0][1] = own;
    }

    /// Replaces `winners` with the inputs that stand at the least hash, in order.
    #[inline(always)]
    pub(super) fn winners(&self, winners: &mut Vec<usize>) {
        let (Node { hash, mut inputs }, leaves) = (self.nodes[1], self.nodes.len() / 2);
        winners.clear();
        if leaves > BITS && inputs != 0 {
            return winners.extend((0..leaves).filter(|at| self.nodes[leaves + at].hash == hash));
        }
        while inputs != 0 {
            winners.push(inputs.trailing_zeros() as usize);
            inputs &= inputs - 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;

    #[test]
    fn the_winners_are_all_that_have_the_least_hash_however_many_take_part() {
        let rng = &mut SmallRng::seed_from_u64(1);
        for count in [1, 2, 3, 11, 64, 65, 200] {
            let (mut tournament, mut hashes) = (Tournament::new(count), vec![None; count]);
            let mut winners = Vec::new();
            for _ in 0..5000 {
                tournament.winners(&mut winners);
                let least = hashes.iter().flatten().min().copied();
                let expected = (0..count).filter(|at| least.is_some() && hashes[*at] == least);
                assert_eq!(winners, Vec::from_iter(expected));
                let input = rng.random_range(0..count);
                hashes[input] = rng.random_bool(0.7).then(|| rng.random_range(0..20));
                tournament.place(input, hashes[input]);
            }
        }
    }
}
