# B83: a jump of the primary's monotonic clock ends keys early (open)

## How it showed

`tests/bugs/monotonic_jump_ends_keys_early.py`: the primary's `CLOCK_BOOTTIME` jumped ahead by 0.42 s, and a lock of 1 s lasted 0.61 s, in three runs of three.

## Cause

The cluster clock believes a stride of up to 0.5 s (`MAX_STRIDE`), which it cannot tell from a stall. Before [B15](bug-15-lock-ends-early.md) it believed 1 s.

## Fix

Two were tried, and neither was kept. A lower limit alone would leave the clock lagging after a real stall, while the lease still holds, and deadlines set then would end early instead.
So the first trial lowered `MAX_STRIDE` to 0.2 s, and made every longer stride void the lease and the freshness, as [a pause](bug-16-paused-machine.md) does. The script's lock then lasted 1.00 s, against 0.62 s.

But every stall then needs a new round of heartbeats, within what is left of the lease. Four clients sent `SET … PX` to four nodes that were stopped again and again with `SIGSTOP`,
the backups for up to 0.15 s. There were two runs of each:

| Stalls of the primary | Refused today | Refused in that trial |
|---|---|---|
| 0.2 to 0.3 s | 0 and 0 | 0 and 0 |
| 0.3 to 0.42 s | 108 and 213, of about 8,500 | 658 and 349, of about 9,700 |

All were `NOREPLICAS`, which any write would get. So a busy machine would pay for a fault that is far rarer.

The second also let requests wait for 0.5 s beyond the end of the void lease. The lock lasted 1.01 s, and two runs with the longer stalls refused nothing. It is promising, but was not finished in time:

- By reading, a backup that stalls during a failover would serve no reads until it ends, and repeated stalls could make a primary hand over as if its time of day kept jumping.
- `a_primary_that_commits_nothing_logs_the_time_only_once` failed. The cluster's other unit tests passed, and no further tests were run.

To believe a stride only if the time of day shows it too would pass the script, and was not tried. Linux derives both clocks from one counter, so a real jump moves both.

## Test

The script is expected to fail.

## What remains

To finish the second trial. Several jumps of under 0.2 s would still add up.
