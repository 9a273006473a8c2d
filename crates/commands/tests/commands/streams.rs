//! What the comparison with Redis cannot show of streams: their use of the clock, and their limits.

use crate::common::{Local, Target};

fn expect(local: &mut Local, script: &[(&str, &str)]) {
    for (request, reply) in script {
        assert_eq!(local.line(request), *reply, "{request:.60}");
    }
}

#[test]
fn automatic_ids_are_the_time_of_day_and_never_go_back() {
    let mut local = Local::default();
    (local.map.now_ms, local.map.clock_offset_ms) = (5000, 1000);
    expect(&mut local, &[("xadd s * a 1", "4000-0"), ("xadd s * a 2", "4000-1")]);
    local.map.clock_offset_ms = 2000;
    expect(&mut local, &[("xadd s * a 3", "4000-2")]);
    local.line(&format!("xadd s 4000-{} a 4", u64::MAX));
    expect(&mut local, &[("xadd s * a 5", "4001-0")]);
}

#[test]
fn an_entry_can_be_claimed_once_it_has_been_idle_for_long_enough() {
    let mut local = Local::default();
    local.map.now_ms = 1000;
    local.line("xadd s 1 a 1");
    local.line("xgroup create s g 0");
    local.line("xreadgroup group g ann streams s >");
    local.map.now_ms = 1499;
    expect(&mut local, &[("xclaim s g bob 500 1", ""), ("xpending s g - + 1", "1-0 ann 499 1")]);
    local.map.now_ms = 1500;
    let script = [
        ("xautoclaim s g bob 500 0", "0-0 1-0 a 1"),
        ("xpending s g - + 1", "1-0 bob 0 2"),
        ("xinfo consumers s g", "name ann pending 0 idle 500 name bob pending 1 idle 0"),
        ("xclaim s g ann 0 1 idle 70 justid", "1-0"),
        ("xpending s g idle 70 - + 1", "1-0 ann 70 2"),
        ("xpending s g idle 71 - + 1", ""),
    ];
    expect(&mut local, &script);
}

#[test]
fn an_expired_stream_has_no_entries_and_no_groups() {
    let mut local = Local::default();
    local.line("xadd s 5 a 1");
    local.line("xgroup create s g 0");
    local.line("pexpire s 10");
    local.map.now_ms = 10;
    let script = [
        ("xread streams s 0", ""),
        ("xpending s g", "NOGROUP No such key 's' or consumer group 'g'"),
        ("xadd s 1 b 2", "1-0"),
        ("xinfo groups s", ""),
    ];
    expect(&mut local, &script);
    local.audit();
}

#[test]
fn a_long_name_is_refused_before_anything_is_written() {
    let (mut local, longest) = (Local::default(), "n".repeat(1024));
    local.line("xadd s 1 a 1");
    local.line("xgroup create s g 0");
    for request in [
        "xgroup create s NAME 0",
        "xgroup createconsumer s g NAME",
        "xreadgroup group g NAME streams s >",
        "xclaim s g NAME 0 1",
        "xautoclaim s g NAME 0 0",
    ] {
        let too_long = local.line(&request.replace("NAME", &format!("{longest}n")));
        assert_eq!(too_long, "ERR the name of a group or a consumer may have 1 KiB at most");
        assert!(!local.line(&request.replace("NAME", &longest)).starts_with("ERR"));
    }
}
