# B557: one slow backup of two slows every write

Found by a tester of [the witness](../decisions/witness.md), which caused it.

## How it showed
With a backup 7 ms away, a write took 9 ms in place of 2. With one 100 ms away, each write after a pause took over 20 ms.

## Cause
The coordinator was asked only once the backup had trailed by a fixed time, and that was forgotten after 250 ms.

## Fix
The primary keeps a mean delay for each kind of witness. It asks the coordinator at once while the backup's is over twice as long, and 2 ms more.
A low fixed limit was rejected: it would have healthy clusters with uneven disks write to a slower etcd all the time.

## Test
`one_slow_backup_slows_writers.py`, which failed without the fix. `the_coordinator_is_asked_beside_a_third_member_that_is_only_a_little_slow` fails with the bug planted.

## Cost
A backup within that margin is still waited for. Beyond it, a write costs a write to the coordinator.
