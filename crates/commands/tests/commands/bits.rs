//! What the comparison with Redis cannot show of the bit commands: their cost, and our limits.

use crate::common::{Local, Target};

#[test]
fn one_bit_of_a_long_string_costs_one_piece() {
    let mut local = Local::default();
    local.call(&["set", "k", &"\0".repeat(1 << 20)]);
    // The first write to a large piece cuts it into blocks.
    for (request, reply, most_read, most_written) in [
        ("getbit k 4000000", "0", 17_000, 0),
        ("setbit k 4000000 1", "0", 34_000, 17_000),
        ("setbit k 4000000 1", "1", 600, 0),
        ("setbit k 4000001 1", "0", 1100, 600),
        ("getbit k 4000001", "1", 600, 0),
        ("bitfield k incrby u4 4000000 1", "13", 1100, 600),
        ("bitfield k overflow fail incrby u4 4000000 3 get u4 4000000", "13", 1100, 0),
        ("bitcount k 4000001 4000003 bit", "2", 600, 0),
        ("bitpos k 1 499999", "4000000", 17_000, 0),
        ("bitpos k 0", "0", 17_000, 0),
        ("bitcount k", "3", 1_050_000, 0),
    ] {
        assert_eq!(local.line(request), reply, "{request}");
        let (read, written) = (local.wear.bytes_read, local.wear.bytes_written);
        assert!(read <= most_read && written <= most_written, "{request}: {read}, {written}");
    }
    local.audit();
}

#[test]
fn extreme_offsets_and_values_write_nothing_wrong() {
    let too_long = "ERR string exceeds maximum allowed size (proto-max-bulk-len)";
    let bad_offset = "ERR bit offset is not an integer or out of range";
    let mut local = Local::default();
    for (request, reply) in [
        ("setbit k 536870912 1", too_long),
        ("bitfield k set u8 0 1 set u8 536870905 1", too_long),
        ("setbit k 4294967296 1", bad_offset),
        ("bitfield k get i64 #288230376151711744", bad_offset),
        ("getbit k 4294967295", "0"),
        ("bitfield k get i64 4294967295", "0"),
        ("exists k", "0"),
        ("bitfield k overflow sat set i8 0 -9223372036854775808 get i8 0", "0 -128"),
    ] {
        assert_eq!(local.line(request), reply, "{request}");
    }
}
