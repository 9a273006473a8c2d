//! `math.random`. C's generator is shared by all threads, so each run has one of its own.

use crate::libs::add;
use crate::libs::base::{guard_numbers, int_argument_or};
use crate::vm::{Index, Lua, Result, bad_argument, fail};

/// POSIX's `lrand48`, so that a seed gives the numbers that it gives in Redis. Until a script gives it
/// one, it has a random seed.
#[derive(Default)]
pub(crate) struct Generator(Option<u64>);

impl Generator {
    /// A number from 0 up to but not including 1.
    fn next(&mut self) -> f64 {
        let state = self.0.get_or_insert_with(rand::random);
        *state = state.wrapping_mul(0x5_deec_e66d).wrapping_add(0xb) & ((1 << 48) - 1);
        ((*state >> 17) % i32::MAX as u64) as f64 / f64::from(i32::MAX)
    }
}

pub(super) fn open(lua: &mut Lua<'_>, table: Index) -> Result {
    lua.guard(table, "max", guard_numbers)?;
    lua.guard(table, "min", guard_numbers)?;
    add(lua, table, &[("random", random), ("randomseed", seed)])
}

fn int_argument(lua: &mut Lua<'_>, nth: Index) -> Result<i64> {
    lua.number_argument(nth).and_then(|_| int_argument_or(lua, nth, 0))
}

fn random(lua: &mut Lua<'_>) -> Result<usize> {
    let (fraction, count) = (lua.run().random.next(), lua.argument_count());
    let (low, high) = match count {
        0 => return lua.push_number(fraction).and(Ok(1)),
        1 => (1, int_argument(lua, 1)?),
        2 => (int_argument(lua, 1)?, int_argument(lua, 2)?),
        _ => return fail("wrong number of arguments"),
    };
    if low > high {
        return bad_argument(count, "interval is empty");
    }
    lua.push_number((fraction * (high - low + 1) as f64).floor() + low as f64).and(Ok(1))
}

fn seed(lua: &mut Lua<'_>) -> Result<usize> {
    let seed = int_argument(lua, 1)? as u32;
    lua.run().random.0 = Some(u64::from(seed) << 16 | 0x330e);
    Ok(0)
}
