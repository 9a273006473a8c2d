# B83: a jump of the primary's monotonic clock ended keys early

Found by a review of the fix for B15.

## How it showed

`tests/bugs/clock/monotonic_jump_ends_keys_early.py`: the primary's `CLOCK_BOOTTIME` jumped ahead by 0.42 s, and a lock of 1 s lasted 0.62 s. With `often`, twenty more jumps of 0.09 s a second left 0.26 s of it.

## Cause

The cluster clock believed every stride of up to 0.5 s, since one node cannot tell that from a stall.

## Fix

Time that a node's clock has counted is unproven until some peer's clock has counted as much (`cluster/clock/witnesses.rs`). The log gets at most 0.15 s of unproven time, so jumps do not add up.
While the primary is at that limit, a command that sets a deadline, or meets one that is near, waits. After a stall the next message ends that. Every message also echoes the receiver's clock, which bounds its own delay.
What that delay cannot explain was a jump, and is taken back. Backups do the same, so none brings a jump to an election. The lease has no part in this.

Two earlier trials lowered the stride to 0.2 s, and had a longer one void the lease. The first refused over twice as many writes after long stalls. In both, smaller jumps would have added up.

## Test

`cluster/clock/agreement/tests/jumps.rs` has jumps of 4 ms to 5 s on two to four nodes, a jump before an election, a backup whose clocks are wrong, and seeded stalls, which must cost no time.
Its three tests of jumps fail if all time counts as proven. The older simulations carry no echoes, and passed as well in a trial that gave them some.
The script's lock lasts 1.00 s, and 0.90 s with `often`.

## Cost

Four clients sent `SET … PX` for 12 s to four nodes that were stopped again and again with `SIGSTOP`, on a busy machine. There were two runs of each, with 11,000 to 21,000 writes, and no failover:

| Stalls of the primary | and of each backup | Refused before | Refused now |
|---|---|---|---|
| 0.2 to 0.3 s | up to 0.15 s | 0 and 0 | 0 and 0 |
| 0.3 to 0.42 s | up to 0.15 s | 36 and 0 | 2 and 9 |
| up to 0.1 s | 0.2 to 0.42 s | 0 and 0 | 0 and 0 |

All were `NOREPLICAS`, for a lease that had run out. If no backup is heard for 0.15 s, reads on the primary that tell a time to live, or meet a key that is due within 0.5 s, now wait as writes do.
A request on the primary reads the clock once more: not measured. Protocol: version 8.

## What remains

- A key that is due in the 0.3 s after a jump can end up to 0.15 s early. A clock that keeps jumping gains the 5% that any clock may.
- Two nodes cannot tell whose clock is wrong. If both clocks of one jump, deadlines are refused until the cluster has slewed to the later one, as in [B15](015-lock-ends-early.md).
  And if the only peer lacks over 1 s at once, it is taken to have been paused, so that much in jumps of under 0.5 s, within two heartbeats or while that peer is away, is believed.
- By reading: a jump that is shorter than the round trip to the peers is not taken back, and wears off at 5%.

## Attack

A tester timed about 7,100 locks of 1 s on two, three and four real nodes. Every two seconds one node's monotonic clock jumped, usually the primary's: once by 0.42 to 2 s, or up to thirty times by 15 to 300 ms.
In eight runs of ten the primary or all its backups could be stopped meanwhile for up to 0.4 s, and in three a switchover could follow. The shortest lock lasted 0.78 s, and the longest 1.15 s.
The shortest came of thirty jumps of 30 ms that began during a stall of the primary. That is within the 250 ms that are promised, but more than the 0.15 s and 5% above.
