//! `OBJECT` and `MEMORY USAGE`.

use crate::common::{Local, Target};

fn number(local: &mut Local, request: &str) -> usize {
    local.line(request).parse().unwrap()
}

#[test]
fn a_keys_usage_and_encoding_follow_its_contents() {
    let mut local = Local::default();
    for (add, small, large, copies) in [
        ("append k", "raw", "raw", 1),
        ("sadd k", "listpack", "hashtable", 1),
        ("hset k #", "listpack", "hashtable", 1),
        ("zadd k #", "listpack", "skiplist", 2),
        ("rpush k", "listpack", "quicklist", 1),
        ("xadd k #-1 f", "stream", "stream", 1),
    ] {
        local.line("del k");
        assert_eq!(local.line("memory usage k"), local.line("get k"));
        for count in 1..=2000 {
            local.line(&format!("{} {count:060}", add.replace('#', &count.to_string())));
            if count == 1 {
                assert_eq!(local.line("object encoding k"), small);
                assert!((60..150).contains(&number(&mut local, "memory usage k")), "{add}");
            }
        }
        assert_eq!(local.line("object encoding k"), large);
        for request in ["memory usage k", "memory usage k samples 0", "memory usage k samples 1"] {
            let each = number(&mut local, request) / 2000 / copies;
            assert!((60..80).contains(&each), "{add}: {request} gives {each} for each");
        }
    }
    assert_eq!(local.line("memory usage k samples -1"), "ERR syntax error");
}

#[test]
fn frequencies_rank_keys_by_use_and_asking_is_no_use() {
    let mut local = Local::default();
    local.line("mset often 1 seldom 1");
    for round in 0..400_000 {
        local.line(if round % 8 == 0 { "incr seldom" } else { "get often" });
    }
    (0..100_000).for_each(|_| _ = local.line("object freq seldom"));
    // Each bound is over six standard deviations away.
    assert!((300_000..400_000).contains(&number(&mut local, "object freq often")));
    assert!((32_000..68_000).contains(&number(&mut local, "object freq seldom")));
}
