//! Hostile Lua scripts.

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::burst::{Burst, Request};
use super::words::{Word, magnitude, word};

/// Runs its arguments as a command, with no key declared.
pub(super) const RELAY: &str = "return redis.pcall(unpack(ARGV))";

/// Has a function `echo`, which returns its arguments.
pub(super) const LIBRARY: &str =
    "#!lua name=fuzz\nredis.register_function('echo', function(...) return {...} end)";

/// Calls functions at random, with arguments drawn from awkward values and from earlier results.
const JUMBLE: &str = include_str!("jumble.lua");

/// Each is given a `size`, and costs more than in proportion to that.
const GREEDY: [&str; 8] = [
    "local s = ('a'):rep(size) return s:find(('a*'):rep(8) .. 'b')",
    "local s = ('x'):rep(size) return #s:gsub('', s)",
    "local t = {} for i = 1, size do t[i] = ('x'):rep(size) .. i end return #t",
    "local t = {('x'):rep(size)} for i = 1, 30 do t = {t, t} end return t",
    "local t = {size} for i = 1, 15 do t = {t, t, t, t} end return #cmsgpack.pack(t) + #cjson.encode(t)",
    "for i = 1, size do for _, key in ipairs(KEYS) do redis.pcall('exists', key, key .. i) end end",
    "local function dive(n) return n == 0 or coroutine.wrap(dive)(n - 1) and dive(n - 1) end return dive(size)",
    "while true do pcall(loadstring(('local a = 1 a = a or '):rep(size) .. '1')) end",
];

/// One script for each of a few connections, since each may use all the CPU time that a request has.
pub(super) fn burst(rng: &mut StdRng, keys: impl Iterator<Item = Word>) -> Burst {
    let body = match rng.random() {
        true => JUMBLE,
        false => GREEDY.choose(rng).expect("it is not empty"),
    };
    let (seed, size) = (rng.random::<u16>(), magnitude(rng, 1 << 26));
    let prologue = if rng.random() { "redis.call('set', 'from a script', 1)" } else { "" };
    let source = format!("local seed, size = {seed}, {size} {prologue} {body}");
    let keys = Vec::from_iter(keys);
    let words = [word("eval"), word(source), word(keys.len())].into_iter().chain(keys).collect();
    Burst {
        node: if prologue.is_empty() { rng.random_range(0..super::NODES) } else { 0 },
        resp3: rng.random(),
        connections: magnitude(rng, 4) as u32,
        ..Burst::plain(vec![Request { words, writes: !prologue.is_empty() }])
    }
}

/// A script that only the limit on CPU time can end. A short run seldom draws such a request.
pub(super) fn endless() -> Burst {
    let words = ["eval", "while true do end", "0"].map(word).into();
    Burst::plain(vec![Request { words, writes: false }])
}
