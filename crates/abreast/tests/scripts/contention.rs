//! Scripts that use keys which they have not declared, many at once.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread::scope;

use rand::Rng;

use crate::common::{Cluster, Connection, RaiseOnDrop, Value, eventually, wait_until};
use crate::eval;

const ACCOUNTS: usize = 12;

/// Moves a unit between two accounts, of which the second is named by data that every call changes.
/// It notes that under a key named from a counter, and returns the counter. No key is declared, and
/// every call is wrapped in `pcall`. `ARGV[2]` is how long it dawdles between its reads and its writes.
const TRANSFER: &str = "
    local function call(...) return select(2, pcall(redis.call, ...)) end
    local from = 'account:' .. ARGV[1]
    local to = 'account:' .. (call('get', 'partner:' .. ARGV[1]) or 0)
    local had = call('get', from) or 0
    for i = 1, ARGV[2] do end
    call('set', from, had - 1)
    call('set', to, (call('get', to) or 0) + 1)
    call('set', 'partner:' .. ARGV[1], math.random(0, 11))
    local id = call('incr', 'ids:' .. ARGV[1] % 2)
    call('rpush', 'transfer:' .. ARGV[1] % 2 .. ':' .. id, from, to)
    return ARGV[1] % 2 .. ':' .. id";
const TOTAL: &str = "local sum = 0
    for i = 0, 11 do sum = sum + (redis.call('get', 'account:' .. i) or 0) end return sum";
/// The balances that the noted transfers do not explain, and the notes that are missing or doubled.
const AUDIT: &str = "local wrong, balances = {}, {}
    for half = 0, 1 do for id = 1, redis.call('get', 'ids:' .. half) do
        local note = redis.call('lrange', 'transfer:' .. half .. ':' .. id, 0, -1)
        if #note ~= 2 then return {half, id, note} end
        balances[note[1]] = (balances[note[1]] or 0) - 1
        balances[note[2]] = (balances[note[2]] or 0) + 1
    end end
    for key, sum in pairs(balances) do
        if tonumber(redis.call('get', key)) ~= sum then wrong[#wrong + 1] = key end
    end
    return wrong";

fn transfer(node: &mut Connection, steps: u32) -> std::io::Result<Value> {
    let account = rand::rng().random_range(0..ACCOUNTS).to_string();
    node.queue_words(&["EVAL", TRANSFER, "0", &account, &steps.to_string()]).try_receive()
}

/// Those that dawdle get threads of their own, where they meet each other's reservations.
#[test]
fn quick_and_slow_scripts_all_finish_and_none_sees_another_half_done() {
    let cluster = Cluster::start_with(2, &["--memory", "1GiB"]);
    let mut ids = BTreeSet::new();
    scope(|threads| {
        let clients =
            [(0, 1000), (0, 1000), (0, 1000), (0, 1000)].into_iter().chain([(6_000_000, 15); 6]);
        let clients = Vec::from_iter(clients.map(|(steps, count)| {
            let mut primary = cluster.connect_primary();
            threads.spawn(move || {
                Vec::from_iter((0..count).map(|_| transfer(&mut primary, steps).unwrap()))
            })
        }));
        let mut primary = cluster.connect_primary();
        while !clients.iter().all(|client| client.is_finished()) {
            assert_eq!(eval(&mut primary, TOTAL, "0"), "0");
        }
        for id in clients.into_iter().flat_map(|client| client.join().unwrap()) {
            assert!(id.code().is_empty() && ids.insert(id.to_string()), "{id}");
        }
    });
    let mut primary = cluster.connect_primary();
    assert_eq!(primary.ask("GET ids:0").int() + primary.ask("GET ids:1").int(), ids.len() as i64);
    assert_eq!(eval(&mut primary, AUDIT, "0"), "[]");
}

#[test]
fn no_acknowledged_script_is_lost_or_half_done_after_failovers() {
    let mut cluster = Cluster::start(3);
    let addresses = [0, 1, 2].map(|node| cluster.ports.client(node));
    let (stop, saved) = (AtomicBool::new(false), AtomicUsize::new(0));
    let client = |steps: u32| {
        let mut ids = Vec::new();
        for address in addresses.iter().cycle().take_while(|_| !stop.load(Relaxed)) {
            let Ok(mut node) = Connection::open(*address) else { continue };
            if let Ok(Value::Int(total)) = node.queue_words(&["EVAL", TOTAL, "0"]).try_receive() {
                assert_eq!(total, 0);
            }
            while !stop.load(Relaxed) {
                match transfer(&mut node, steps) {
                    Ok(id @ Value::Text(_)) => ids.push(id.to_string()),
                    Ok(error) if error.code() == "ERR" => panic!("{error}"),
                    _ => break,
                }
                saved.fetch_add(1, Relaxed);
            }
            std::thread::sleep(std::time::Duration::from_millis(10));
        }
        ids
    };
    let ids: Vec<_> = scope(|threads| {
        let stopper = RaiseOnDrop(&stop);
        let clients =
            [0, 0, 0, 0, 0, 6_000_000, 6_000_000].map(|steps| threads.spawn(move || client(steps)));
        for round in 0..3 {
            let before = saved.load(Relaxed);
            wait_until("scripts are saved", || saved.load(Relaxed) > before + 300);
            match round {
                0 => cluster.kill(cluster.primary()),
                1 => drop(cluster.admin("switchover", &[]).success()),
                _ => {}
            }
            cluster.start_all();
        }
        drop(stopper);
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });
    assert_eq!(BTreeSet::from_iter(&ids).len(), ids.len(), "an id was given twice");
    let mut primary = cluster.connect_primary();
    let lengths =
        primary.pipeline(&Vec::from_iter(ids.iter().map(|id| format!("LLEN transfer:{id}"))));
    assert!(lengths.list().iter().all(|len| *len == "2"));
    assert_eq!(eval(&mut primary, AUDIT, "0"), "[]");
    cluster.admin("verify", &[]).success();
}

#[test]
fn a_script_that_waits_for_the_time_beside_its_own_expiring_key_is_answered() {
    const SCRIPT: &str = "
        local function now() local t = redis.call('time') return t[1] * 1000 + t[2] / 1000 end
        local began = math.floor(now())
        redis.call('set', 'quota', 10, 'pxat', began + 100)
        local left = redis.call('decr', 'quota')
        while now() < began + 400 do end
        return {left, math.floor(now())}";
    let cluster = Cluster::start(2);
    let (mut client, mut other) = (cluster.connect_primary(), cluster.connect_primary());
    let reply = scope(|threads| {
        let run = || Some(eval(&mut client, SCRIPT, "0")).filter(|it| it.code() != "TRYAGAIN");
        let script = threads.spawn(move || eventually("it is answered", run));
        while !script.is_finished() {
            other.ask("INCR unrelated");
        }
        script.join().unwrap()
    });
    assert_eq!(reply.list()[0], "9");
    let time = other.ask("TIME");
    assert!(
        reply.list()[1].int() <= time.list()[0].int() * 1000 + time.list()[1].int() / 1000 + 50
    );
}
