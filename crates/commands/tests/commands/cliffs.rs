//! No cliffs: what a command reads and writes does not depend on its key's size or history, beyond
//! a logarithm. These tests count objects, tombstones and bytes, in a store that keeps every tombstone.

use std::collections::{HashMap, HashSet, VecDeque};

use crate::common::{Local, Target};

/// Runs `request` for each number, which takes the place of every `#`.
fn repeat(local: &mut Local, request: &str, numbers: impl Iterator<Item = usize>) {
    numbers.for_each(|number| _ = local.line(&request.replace('#', &number.to_string())));
}

/// The objects that the last command read, stepped over or wrote.
fn objects_touched(local: &Local) -> usize {
    let cost = local.cost;
    cost.reads + cost.rows + cost.puts + cost.deletes + local.wear.tombstones_passed
}

/// Checks each request's reply, unless that is `?`, and that it stays within both bounds.
fn check(local: &mut Local, (objects, bytes): (usize, usize), script: &[(&str, &str)]) {
    for (request, expected) in script {
        let reply = local.line(request);
        assert!(*expected == "?" || reply == *expected, "{request:.40} gave {reply:.40}");
        let (touched, written) = (objects_touched(local), local.wear.bytes_written);
        assert!(touched <= objects, "{request:.40} touched {touched} objects");
        assert!(written <= bytes, "{request:.40} wrote {written} bytes");
    }
}

#[test]
fn part_of_a_long_string_costs_that_part() {
    let mut local = Local::default();
    local.call(&["set", "k", &"a".repeat(1 << 20)]);
    // The first write to a large piece cuts it into blocks.
    check(&mut local, (40, 17_000), &[("setrange k 500000 b", "1048576")]);
    let script = [
        ("append k xyz", "1048579"),
        ("append k xyz", "1048582"),
        ("setrange k 500001 cd", "1048582"),
        ("getrange k 499999 500003", "abcda"),
        ("getrange k -4 -1", "zxyz"),
        ("strlen k", "1048582"),
        ("exists k", "1"),
        ("type k", "string"),
        ("expire k 100", "1"),
        ("ttl k", "100"),
        ("persist k", "1"),
        ("incr k", "ERR value is not an integer or out of range"),
        ("setrange k 1048600 x", "1048601"),
        ("getrange k -2 -1", "\0x"),
        ("set k short", "OK"),
    ];
    for step in script {
        check(&mut local, (6, 600), &[step]);
        assert!(local.wear.bytes_read <= 600, "{step:?}");
    }
    local.audit();
}

#[test]
fn a_deadline_logs_a_string_at_most_once_more() {
    let mut local = Local::default();
    local.call(&["set", "k", &"a".repeat(10_000)]);
    assert_eq!(local.cost.puts, 1);
    local.line("expire k 10");
    check(&mut local, (4, 20), &[("expire k 20", "1"), ("getex k ex 30", "?"), ("persist k", "1")]);
}

#[test]
fn ranks_and_counts_take_a_logarithm() {
    const LEN: usize = 100_000;
    let mut local = Local::default();
    let shuffled = || (0..LEN).map(|n| n * 7919 % LEN);
    repeat(&mut local, "zadd z # #", shuffled());
    repeat(&mut local, "zadd lex 0 #", shuffled().map(|n| LEN + n));
    let script = [
        ("zrank z 50000", "50000"),
        ("zrevrank z 40000", "59999"),
        ("zrange z 50000 50001", "50000 50001"),
        ("zrevrange z 50000 50001", "49999 49998"),
        ("zrange z 100 inf byscore limit 60000 2", "60100 60101"),
        ("zcount z 1000 (90000", "89000"),
        ("zlexcount lex [101000 (190000", "89000"),
        ("zrangebylex lex - + limit 70000 1", "170000"),
        ("zremrangebyrank z 50000 50001", "2"),
        ("zincrby z 70000 10", "70010"),
        ("zadd z 5 new", "1"),
    ];
    check(&mut local, (250, 1500), &script);
    local.audit();
}

#[test]
fn a_late_arrival_takes_one_node_in_a_set_of_any_size() {
    let mut local = Local::default();
    repeat(&mut local, "zadd z # #", 0..200_000);
    for late in [150, 500, 1900] {
        let score = 200_000 - late;
        assert_eq!(local.line(&format!("zadd z {score}.5 late")), "1");
        // The header, the member and its node are read. Its place in the order is written too.
        assert_eq!((local.cost.reads, local.cost.puts), (3, 4));
        assert_eq!(local.line("zrevrank z late"), (late - 1).to_string());
        local.line("zrem z late");
    }
    local.audit();
}

#[test]
fn a_small_change_of_score_seldom_writes_a_count() {
    let (mut local, mut puts) = (Local::default(), 0);
    repeat(&mut local, "zadd z #000 #", 0..10_000);
    for member in (0..10_000).step_by(10) {
        local.line(&format!("zincrby z 1 {member}"));
        puts += local.cost.puts;
    }
    // Each writes its score and its place in the order.
    assert!((2050..2250).contains(&puts), "{puts}");
    local.audit();
}

#[test]
fn the_ends_of_a_queue_do_not_step_over_what_was_popped() {
    let mut local = Local::default();
    repeat(&mut local, "zadd z # #", 0..50_000);
    repeat(&mut local, "rpush l #", 0..50_000);
    for request in ["zpopmin z", "zpopmax z", "lpop l", "rpop l"] {
        repeat(&mut local, request, 0..20_000);
    }
    local.line("zremrangebyscore z 21000 (29000");
    let script = [
        ("zrange z 0 0", "20000"),
        ("zrevrange z 0 0", "29999"),
        ("zrangebyscore z -inf inf limit 0 1", "20000"),
        ("zrangebyscore z 20999 29000", "20999 29000"),
        ("zrangebyscore z -inf 19999", ""),
        ("zadd z 1 urgent", "1"),
        ("zrange z 0 1", "urgent 20000"),
        ("lrange l 0 1", "20000 20001"),
        ("lindex l -1", "29999"),
        ("lpop l", "20000"),
    ];
    check(&mut local, (250, 1500), &script);
    local.audit();
}

#[test]
fn a_change_in_the_middle_of_a_list_does_not_move_its_half() {
    const LEN: usize = 10_000;
    let (mut local, mut model) = (Local::default(), Vec::from_iter(0..LEN));
    repeat(&mut local, "rpush l #", 0..LEN);
    for step in 0..1000 {
        let (place, new) = (step * 7919 % model.len(), LEN + step);
        if step % 2 == 0 {
            local.line(&format!("linsert l before {} {new}", model[place]));
            model.insert(place, new);
        } else {
            local.line(&format!("lrem l 0 {}", model.remove(place)));
        }
        assert!(local.cost.puts <= 4 * LEN.isqrt(), "{:?}", local.cost);
    }
    let ends = [("lpush l a", "10001"), ("rpush l b", "10002"), ("lpop l", "a"), ("rpop l", "b")];
    check(&mut local, (5, 30), &ends);
    check(&mut local, (4, 0), &[("lindex l 5000", &model[5000].to_string())]);
    let expected: Vec<_> = model.iter().map(usize::to_string).collect();
    assert_eq!(local.call(&["lrange", "l", "0", "-1"]).texts(), expected);
    for element in &expected[..LEN - 1] {
        assert_eq!(local.line("lpop l"), *element);
    }
    assert_eq!(local.map.objects[&b"l"[..]].len(), 2, "the table is gone");
}

#[test]
fn a_top_ten_does_not_step_over_its_old_scores() {
    let mut local = Local::default();
    repeat(&mut local, "zadd z # #", 0..10_000);
    // The leader stays, and nine others leave tombstones between it and the rest.
    local.line("zadd z inf leader");
    repeat(&mut local, "zincrby z 1.5 999#", (0..50_000).map(|n| n % 9));
    check(&mut local, (500, 0), &[("zrevrange z 0 19", "?"), ("zrevrank z 9999", "10")]);
    local.audit();
}

#[test]
fn a_map_does_not_step_over_the_members_that_have_passed_through_it() {
    for (add, remove, reads) in [
        ("sadd k #", "srem k #", ["smembers k", "sscan k 0", "srandmember k", "sunion k k"]),
        ("hset k # v", "hdel k #", ["hgetall k", "hscan k 0", "hrandfield k", "copy k other"]),
        ("zadd k # #", "zrem k #", ["zrange k 0 -1", "zscan k 0", "zrandmember k", "rename k new"]),
    ] {
        // All at once, and with a few there at a time.
        for at_a_time in [20_000, 10] {
            let mut local = Local::default();
            repeat(&mut local, add, 0..20);
            for first in (20..20_020).step_by(at_a_time) {
                repeat(&mut local, add, first..first + at_a_time);
                repeat(&mut local, remove, first..first + at_a_time);
            }
            check(&mut local, (700, 1000), &reads.map(|request| (request, "?")));
            check(&mut local, (3, 0), &[("del k", "?")]);
            local.audit();
        }
    }
}

/// Deleting what a scan returns leaves a range of hashes with only tombstones in it.
#[test]
fn draws_stay_cheap_and_fair_in_a_set_that_a_scan_has_partly_drained() {
    let mut local = Local::default();
    repeat(&mut local, "sadd s #", 0..40_000);
    let page = local.line("sscan s 0 count 30000");
    page.split(' ').skip(1).for_each(|member| _ = local.call(&["srem", "s", member]));
    let (mut drawn, mut touched) = (HashSet::new(), 0);
    for _ in 0..1000 {
        drawn.insert(local.line("srandmember s"));
        touched += objects_touched(&local);
    }
    assert!(drawn.len() > 850, "only {} different members", drawn.len());
    assert!(touched < 1000 * 1500, "{touched} objects");
}

#[test]
fn draws_stay_fair_in_a_set_that_a_scan_has_nearly_drained() {
    let mut local = Local::default();
    repeat(&mut local, "sadd s #", 0..50_000);
    let page = local.line("sscan s 0 count 49500");
    page.split(' ').skip(1).for_each(|member| _ = local.call(&["srem", "s", member]));
    let (mut drawn, mut touched) = (HashMap::<_, usize>::new(), 0);
    for _ in 0..10_000 {
        *drawn.entry(local.line("srandmember s")).or_default() += 1;
        touched += objects_touched(&local);
    }
    // A fair share is 20.
    let most = drawn.into_values().max().unwrap();
    assert!(most < 120, "one member was drawn {most} times");
    // About 5,000 tombstones are left in the way, and a draw passes each once at most.
    assert!(touched < 10_000 * 6000, "{touched} objects");
}

#[test]
fn a_difference_costs_the_sum_of_its_sets_and_not_their_product() {
    let mut local = Local::default();
    repeat(&mut local, "sadd large #", 0..5000);
    for member in 0..10 {
        repeat(&mut local, &format!("sadd small# #{member}"), 1..100);
    }
    let small: String = (1..100).map(|number| format!(" small{number}")).collect();
    check(&mut local, (12_000, usize::MAX), &[(&format!("sdiffstore out large{small}"), "4010")]);
    assert_eq!(local.line("smismember out 9 10 999 1000"), "1 0 0 1");
}

#[test]
fn a_key_that_is_emptied_leaves_no_tombstones_to_its_next_life() {
    let mut local = Local::default();
    for first in (0..10_000).step_by(10) {
        repeat(&mut local, "sadd s #", first..first + 10);
        repeat(&mut local, "spop s", 0..10);
    }
    repeat(&mut local, "sadd s #", 0..10);
    check(&mut local, (12, 0), &[("smembers s", "?")]);
}

#[test]
fn keeping_clear_of_tombstones_adds_little_to_what_is_written() {
    const ROUNDS: usize = 30_000;
    for (add, remove, most_objects) in
        [("sadd k #", "spop k", 4.5), ("zadd k # #", "zpopmin k", 8.0)]
    {
        let mut local = Local::default();
        repeat(&mut local, add, 0..1000);
        let mut objects = 0;
        for number in 1000..1000 + ROUNDS {
            for request in [add, remove] {
                repeat(&mut local, request, number..number + 1);
                objects += local.cost.puts + local.cost.deletes;
            }
        }
        let mean = objects as f64 / ROUNDS as f64;
        assert!(mean <= most_objects, "{add} and {remove} wrote {mean} objects");
    }
}

#[test]
fn long_members_are_not_moved_in_bulk() {
    let mut local = Local::default();
    let long = "m".repeat(100_000);
    repeat(&mut local, &format!("zadd z 0 {long}#"), 0..100);
    for number in 0..2000 {
        let (add, remove) = (format!("zadd z 0 {number}"), format!("zrem z {number}"));
        check(&mut local, (usize::MAX, 1000), &[(&add, "1"), (&remove, "1")]);
    }
    check(&mut local, (usize::MAX, 0), &[(&format!("zrank z {long}1"), "1"), ("zcard z", "100")]);
    local.audit();
}

#[test]
fn removing_small_elements_does_not_write_their_large_neighbours_again() {
    let (mut local, large) = (Local::default(), "v".repeat(6 << 20));
    for n in 0..4 {
        local.call(&["rpush", "l", &large, &format!("x{n}"), "gone", &large, "gone"]);
    }
    let script = [("lrem l 0 gone", "8"), ("lrem l 1 x0", "1"), ("lrem l 1 x2", "1")];
    check(&mut local, (100, 200), &script);
    check(&mut local, (100, 200), &[("linsert l before x1 new", "11"), ("lindex l 3", "new")]);
    // Nor when most of the list goes.
    (0..4).for_each(|_| _ = local.call(&["lpush", "l", &large]));
    repeat(&mut local, "rpush l #", 0..100);
    check(&mut local, (200, 2000), &[("ltrim l 0 14", "OK"), ("llen l", "15")]);
    local.audit();
}

#[test]
fn removing_most_of_a_list_that_has_many_cuts_reads_it_only_a_few_times() {
    let mut local = Local::default();
    let [first, second, kept] = ["a", "b", "c"].map(|letter| letter.repeat(1000));
    (0..5000).for_each(|_| _ = local.call(&["rpush", "l", &first, &second, &kept, &second]));
    assert_eq!(local.line(&format!("lrem l 0 {first}")), "5000");
    assert_eq!(local.line(&format!("lrem l 0 {second}")), "10000");
    assert!(local.wear.bytes_read < 30_000_000, "{}", local.wear.bytes_read);
    assert!(local.line("lrange l 0 -1") == vec![kept; 5000].join(" "));
    local.audit();
}

#[test]
fn many_cuts_in_a_large_list_are_merged_a_little_at_a_time() {
    let mut local = Local::default();
    let element = |n: usize| if n % 3 == 1 { "gone".to_owned() } else { format!("{n:01000}") };
    let mut model: Vec<_> = (0..30_000).map(element).collect();
    model.iter().for_each(|element| _ = local.call(&["rpush", "l", element]));
    check(&mut local, (100_000, 1_300_000), &[("lrem l 0 gone", "10000")]);
    model.retain(|element| element != "gone");
    for step in 0..60 {
        let request = format!("lrem l 0 {}", model.remove(step * 7919 % model.len()));
        check(&mut local, (100_000, 1_300_000), &[(&request, "1")]);
    }
    assert!(local.wear.bytes_written < 600_000, "the merges have caught up");
    assert_eq!(local.call(&["lrange", "l", "0", "-1"]).texts(), model);
    local.audit();
}

#[test]
fn pops_from_a_list_with_many_cuts_do_not_each_write_its_table() {
    let mut local = Local::default();
    let mut model: VecDeque<_> = (0..100_000).map(|n| format!("{n:0200}")).collect();
    model.iter().for_each(|element| _ = local.call(&["rpush", "l", element, "gone"]));
    assert_eq!(local.line("lrem l 0 gone"), "100000");
    let mut written = 0;
    for step in 1..=model.len() {
        let (request, expected) = match step % 3 {
            0 => ("lpop l", model.pop_front()),
            _ => ("rpop l", model.pop_back()),
        };
        assert_eq!(Some(local.line(request)), expected);
        written += local.wear.bytes_written;
        assert!(written < 4_000_000 + 1000 * step, "{step} pops wrote {written} bytes");
        if step % 20_000 == 0 {
            local.audit();
        }
    }
}

#[test]
fn a_stream_costs_the_same_with_many_entries_groups_consumers_and_deliveries() {
    let mut local = Local::default();
    repeat(&mut local, "xadd s # n #", 1..=100_050);
    repeat(&mut local, "xgroup create s g# 0", 0..20_000);
    repeat(&mut local, "xreadgroup group g7 c# count 1 streams s >", 0..20_000);
    local.line("xreadgroup group g7 big count 70000 streams s >");
    let script = [
        ("xadd s 100051 n x", "100051-0"),
        ("xadd s maxlen 100051 100052 n x", "100052-0"),
        ("xadd s maxlen ~ 99900 100053 n x", "100053-0"),
        ("xrange s 50000 + count 2", "50000-0 n 50000 50001-0 n 50001"),
        ("xrevrange s 50001 - count 2", "50001-0 n 50001 50000-0 n 50000"),
        ("xread streams s 100052", "s 100053-0 n x"),
        ("xdel s 60000", "1"),
        ("xreadgroup group g7 big count 1 streams s >", "s 90001-0 n 90001"),
        ("xreadgroup group g7 big count 1 streams s 50000", "s 50001-0 n 50001"),
        ("xack s g7 50001", "1"),
        ("xclaim s g7 new 0 50002 justid", "50002-0"),
        ("xautoclaim s g7 c5 0 70000 count 1", "70001-0 70000-0 n 70000"),
        ("xpending s g7 - + 10 c5", "6-0 c5 0 1 70000-0 c5 0 2"),
        ("xgroup delconsumer s g7 c5", "2"),
        ("xgroup create s another $", "OK"),
        ("xgroup destroy s g8", "1"),
        ("xinfo stream s", "?"),
        ("xsetid s 200000", "OK"),
    ];
    for step in script {
        check(&mut local, (30, 2500), &[step]);
        assert!(local.wear.bytes_read <= 10_000, "{step:?} read {}", local.wear.bytes_read);
    }
    // About one object for each hundred entries, and for each ten pending ones.
    check(&mut local, (1200, 10_000), &[("xtrim s minid 100000", "99898")]);
    check(&mut local, (7000, 60_000), &[("xgroup delconsumer s g7 big", "69998")]);
    local.audit();
}

#[test]
fn a_claim_reads_no_large_entry_that_it_does_not_show() {
    let mut local = Local::default();
    local.line("xgroup create s g 0 mkstream");
    repeat(&mut local, &format!("xadd s # photo {}", "x".repeat(100_000)), 1..=3);
    local.line("xreadgroup group g c streams s >");
    local.line("xdel s 2");
    for step in [("xclaim s g d 0 1 justid", "1-0"), ("xautoclaim s g d 9999999 0", "0-0 2-0")] {
        check(&mut local, (30, 2500), &[step]);
        assert!(local.wear.bytes_read <= 10_000, "{step:?} read {}", local.wear.bytes_read);
    }
}

#[test]
fn a_stream_forgets_what_was_deleted_behind_an_entry_that_is_stuck() {
    let mut local = Local::default();
    local.line("xgroup create s g 0 mkstream");
    for n in 1..=20_000 {
        repeat(&mut local, "xadd s # n #", n..=n);
        repeat(&mut local, "xreadgroup group g c# streams s >", n..=n);
        if n != 1 && n != 20_000 {
            repeat(&mut local, "xgroup delconsumer s g c#", n..=n);
            repeat(&mut local, "xdel s #", n..=n);
        }
    }
    let script = [
        ("xrange s - +", "1-0 n 1 20000-0 n 20000"),
        ("xrevrange s + -", "20000-0 n 20000 1-0 n 1"),
        ("xpending s g", "2 1-0 20000-0 c1 1 c20000 1"),
        ("xautoclaim s g c1 0 0 justid", "0-0 1-0 20000-0"),
        ("xinfo stream s full", "?"),
    ];
    check(&mut local, (20, 200), &script);
    local.audit();
}
