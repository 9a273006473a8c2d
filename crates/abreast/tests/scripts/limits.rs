//! The sandbox, and the bounds on time and memory.

use std::thread::scope;

use crate::common::{Cluster, eventually};
use crate::eval;

const TOO_MUCH_WORK: &str = "-ERR too much work for one request: do a part at a time";
const TOO_MUCH_DATA: &str = "-ERR too much data for one request: work on a part at a time";

/// Each would run for minutes or for ever, and many try to catch the error that stops them.
const ENDLESS: &[&str] = &[
    "while true do end",
    "while true do pcall(function() while true do end end) end",
    "local function spin() while true do end end while true do xpcall(spin, spin) end",
    "local function spin() while true do end end xpcall(error, spin)",
    "while true do coroutine.resume(coroutine.create(function() while true do end end)) end",
    "local c = coroutine.wrap(function() while true do coroutine.yield() end end) while true do c() end",
    "local function dive() while true do pcall(dive) end end dive()",
    "while true do redis.pcall('get', 'a') end",
    "string.find(('a'):rep(100), ('a*'):rep(20) .. 'b')",
    "string.gsub(('a'):rep(1e6), '.-b', '')",
    "for _ in ('('):rep(1e6):gmatch('%b()') do end",
    "while true do string.rep('', 2e9) end",
    "local a = ('1'):rep(1e7) local b = a .. '2' while true do local _ = a < b, a + 0 end",
    "local a, t = ('0'):rep(1e7), {} for i = 1, 7000 do t[i] = a end math.max(unpack(t))",
    "local a, t = ('x'):rep(1e7), {} for i = 1, 1e5 do t[i] = a end table.sort(t)",
    "local a, t = ('0'):rep(1e7) .. '9', {} for i = 1, 1e5 do t[i] = a end table.foreachi(t, string.byte)",
    "local t = {} for i = 1, 1e6 do t[i] = i end while true do table.remove(t, 1) table.insert(t, 1, 0) end",
    "local t = {} for i = 1, 1e6 do t[i] = {} end while true do collectgarbage() end",
    "while true do loadstring('local a return ' .. ('a or '):rep(60000) .. 'a') end",
];

/// Each needs more memory than a request may have.
const HUGE: &[&str] = &[
    "return #string.rep('x', 2e9)",
    "local t = {('x'):rep(1e6)} for i = 2, 7000 do t[i] = t[1] end return redis.pcall('exists', unpack(t))",
    "local s = 'x' while true do pcall(function() s = s .. s end) end",
    "local t = {} for i = 1, 1e9 do t[i] = i end",
    "local t = {('x'):rep(1e6)} for i = 1, 40 do t = {t, t} end return t",
    "local t = {('x'):rep(1e6)} for i = 1, 40 do t = {t, t} end return pcall(cjson.encode, t)",
    "local t = {('x'):rep(1e6)} for i = 1, 14 do t = {t, t, t} end return pcall(cmsgpack.pack, t)",
    "return pcall(string.gsub, ('x'):rep(1e5), '.', ('y'):rep(1e5))",
];

fn assert_all_are_stopped(options: &[&str], scripts: &[&str], error: &str) {
    let cluster = Cluster::start_with(2, options);
    let mut primary = cluster.connect_primary();
    for script in scripts {
        let script = format!("redis.call('incr', 'written') {script}");
        assert_eq!(eval(&mut primary, &script, "0"), error, "{script}");
        assert_eq!(eval(&mut primary, "return redis.call('exists', 'written')", "0"), "0");
    }
}

#[test]
fn a_script_that_runs_too_long_is_stopped_and_writes_nothing() {
    assert_all_are_stopped(&["--max-cpu-ms", "300"], ENDLESS, TOO_MUCH_WORK);
}

#[test]
fn a_script_that_needs_too_much_memory_is_stopped_and_writes_nothing() {
    assert_all_are_stopped(&[], HUGE, TOO_MUCH_DATA);
}

#[test]
fn what_would_overflow_a_stack_or_a_count_gets_an_error() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    for (script, error) in [
        ("return ('a'):rep(1e6):find(('a?'):rep(1e6))", "pattern too complex"),
        ("local function f() return (('a'):gsub('.', f)) end return f()", "stack overflow"),
        ("local function f() return coroutine.wrap(f)() end return f()", "stack overflow"),
        ("local function f() table.sort({1, 2}, f) end f()", "stack overflow"),
        (
            "local function f() return (('a'):rep(190):gsub(('a?'):rep(190), f)) end return f()",
            "stack overflow",
        ),
        (
            "local function f(n) if n == 0 then cjson.decode(('['):rep(2000)) end ('a'):gsub('.', function() f(n - 1) end) end f(90)",
            "nested",
        ),
        ("return assert(loadstring('return ' .. ('('):rep(1e5)))", "too many syntax levels"),
        ("return cmsgpack.unpack(('\\145'):rep(1e6))", "stack overflow"),
        ("return cmsgpack.unpack(('\\1'):rep(1e5))", "stack overflow"),
        ("return struct.unpack(('b'):rep(1e5), ('x'):rep(1e5))", "stack overflow"),
        ("cjson.decode_max_depth(1e9) return cjson.decode(('['):rep(1e6))", "too many nested"),
        ("return unpack({1, 2, 3}, -2, 2147483647)", "too many results"),
        ("return unpack({1, 2, 3}, -2147483648, 2147483647)", "too many results"),
        ("table.insert({}, -2e9, 1)", "out of bounds"),
        ("local t = {} t[1] = t return t", "reached lua stack limit"),
        ("local t = {} t.map = {[t] = 1} return t", "reached lua stack limit"),
        ("\x1bLua", "Error compiling script"),
    ] {
        let reply = eval(&mut primary, script, "0").to_string();
        assert!(reply.contains(error), "{script}: {reply:.300}");
    }
}

#[test]
fn nothing_that_a_script_does_reaches_the_next() {
    let cluster = Cluster::start(2);
    let mut primary = cluster.connect_primary();
    let attack = "local seen, changed = {}, 0
        local function attack(t)
            if type(t) ~= 'table' or seen[t] then return end
            seen[t] = true
            for _, try in ipairs{function() t.leak = 1 end, function() rawset(t, 'leak', 1) end,
                function() table.insert(t, 1) end, function() setmetatable(t, nil) end} do
                if pcall(try) then changed = changed + 1 end
            end
            attack(getmetatable(t))
            attack(select(2, pcall(function() return t.__index end)))
        end
        for _, t in ipairs{_G, _G._G, redis, string, table, math, coroutine, cjson, cmsgpack, struct, bit,
            getmetatable('')} do attack(t) end
        cjson.encode_number_precision(2) math.randomseed(1) redis.setresp(3) collectgarbage('stop')
        return {changed, (pcall(function() return getfenv or setfenv or newproxy end))}";
    assert_eq!(eval(&mut primary, attack, "0"), "[0 0]");
    let settings =
        "cjson.encode_number_precision(2) math.randomseed(1) redis.setresp(3) ARGV.leak = 1";
    let probe = "return {cjson.encode(1.2345), type(redis.call('get', 'a')), type(ARGV.leak), math.random(1e9)}";
    let mut probe = || {
        eval(&mut primary, settings, "0");
        eval(&mut primary, probe, "0").to_string()
    };
    let (first, second) = (probe(), probe());
    assert!(first.starts_with("[1.2345 boolean nil ") && first != second, "{first} {second}");

    let counter = "#!lua name=lib\nlocal n = 0 redis.register_function('count', function() n = n + 1 return n end)";
    assert_eq!(primary.queue_words(&["FUNCTION", "LOAD", counter]).receive(), "lib");
    assert_eq!(primary.pipeline(&["FCALL count 0"; 2]), "[1 1]");
}

#[test]
fn a_slow_script_holds_up_nobody_and_can_be_killed_after_it_has_written() {
    let cluster = Cluster::start(2);
    let mut other = cluster.connect_primary();
    let spin =
        "redis.call('set', 'key', 'from the script') while true do pcall(redis.call, 'ping') end";
    let library = format!("#!lua name=lib\nredis.register_function('spin', function() {spin} end)");
    assert_eq!(other.queue_words(&["FUNCTION", "LOAD", &library]).receive(), "lib");
    for (request, kill) in [(["EVAL", spin], "SCRIPT KILL"), (["FCALL", "spin"], "FUNCTION KILL")] {
        scope(|threads| {
            let slow = threads.spawn(|| {
                cluster
                    .connect_primary()
                    .queue_words(&[request[0], request[1], "1", "key"])
                    .receive()
            });
            if request[0] == "FCALL" {
                let is_shown =
                    |stats: &String| stats.contains("[name spin command [FCALL spin 1 key]");
                eventually("it is shown", || {
                    Some(other.ask("FUNCTION STATS").to_string()).filter(is_shown)
                });
                assert_eq!(other.ask("SCRIPT KILL").code(), "NOTBUSY");
            }
            eventually("it is killed", || {
                assert_eq!(other.pipeline(&["SET key other", "GET key"]), "[OK other]");
                (other.ask(kill) == "OK").then_some(())
            });
            assert!(slow.join().unwrap().to_string().starts_with("-ERR Script killed by user"));
        });
        assert_eq!(other.ask("GET key"), "other");
    }
    let endless = ["FUNCTION", "LOAD", "#!lua name=endless\nwhile true do end"];
    assert!(other.queue_words(&endless).receive().to_string().ends_with("FUNCTION LOAD timeout"));
}
