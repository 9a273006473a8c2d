# B26: small differences from Redis 7.0

Found by the review of a240445.

## How it showed

`tests/bugs/requests/unlisted_differences.py` shows seven. An independent review found five more: `EXEC x` left its block open; a bad subcommand
did not spoil a block; `HINCRBY … 0` did not trip `WATCH`; draws from a set that a scan had drained favoured a few members; and the
largest `PEXPIREAT` was refused after `reset-clock`. Sending a few hundred odd requests to Redis 7.0.15 and to a cluster showed that `HSET` of the same
value, an `LTRIM` that removes nothing and a `SET` with a past deadline did not trip `WATCH` either, and that `CLIENT NO-EVICT` took any word.

## Cause

Each had its own. The draws: a seek that began in the emptied range of hashes, near its end, always found the first 16 members.
The deadline: the clock offset was added before the check for overflow.

## Fix

- Patterns have no limit of their own, but count as the request's CPU time ([B63](063-patterns-escape-cpu-limit.md)). Ranges compare signed bytes.
- Cursors and bounds of scores are read as `strtoul` and `strtod` read them. `LPOS` takes the lowest rank, with the effects of Redis's overflow.
- The subcommands of `CLIENT`, `COMMAND` and `CONFIG` are checked when they are queued, and a malformed `EXEC` ends its block.
- What trips `WATCH` in Redis writes a record here, even if it leaves the value as it was.
- A seek is rejected if its gap is wide for the spacing of the members that it finds, and later seeks of that draw leave the gap out. With 500 members
  left of 50,000, the most drawn came up over 600 times in 10,000 before, and about 50 times now, for about as many objects read.
- A deadline is checked as a time of day, and may take all 64 bits once the offset is added.

## Test

`odd_arguments_are_read_as_redis_reads_them` and `the_latest_deadline_can_be_set_whatever_the_clock_offset` in `crates/commands/tests/commands/behaviour.rs`;
`draws_stay_fair_in_a_set_that_a_scan_has_nearly_drained` in `cliffs.rs`; `a_malformed_exec_ends_its_block_and_a_bad_subcommand_spoils_one`, and new
cases of `watch_notices_what_redis_notices`, in `crates/abreast/tests/contract/transactions.rs`. Each fails without the fix.

## Cost

An `HSET` of the same value, and an `LTRIM` that removes nothing, are now logged; not measured. A stored deadline can have its top bit set,
which an earlier build would not survive changing.

## Attack

40,000 draws from each of four sets, two of them drained by a scan: with 500 members left of 50,000, all came up, the likeliest about twice as often
as the mean, and with 3 left they were even. `SPOP` gave each once. The largest deadline survived `COPY`, `RENAME`, `PERSIST` and `verify`, with no clock offset.
By reading, nothing else takes a deadline as signed, and those of old data have the same places in the index. Nothing was changed, but see [B14](014-watch-of-expired-key.md).
