# B186: a slow backup that did not hear the primary counted as prompt

Found by a tester of the mend of [B178](178-one-slow-backup-and-late-clock.md).

## How it showed
B178's scene, and the slow backup also heard nothing from the primary. When the link cleared, a lock of 3 s had a second holder after 2.00 s, or 1.20 s with a delay of 1.8 s. It showed 6 times in 6.

## Cause
After a second of silence that backup's stamps have no echo, and its round trip was taken as 0. So a reading of unknown age voted, and no lag seemed to be hidden.

## Fix
Once a peer's stamps have had no echo for a second, the primary takes its reading to be any amount late. The other two clocks then bound the time, and the hidden lag is allowed for as in B178.
The first second is exempt, since every node that starts or comes back begins with no echo. The clock can slew back by only 50 ms in it.

## Test
`a_slow_backup_that_does_not_hear_the_primary_does_not_count_as_prompt` in `clock/agreement/tests/jumps.rs`, and `tests/bugs/clock/deaf_backup_counts_as_prompt.py`.

## Cost
While one of three nodes sends but does not hear, and one of the other two wall clocks is ahead by over 0.6 s, deadlines can be refused. Nothing tells that from this bug's scene.

**Attack.** With right clocks, 22 ordinary faults refused no deadline. The tester found [B190](190-first-readings-count-as-prompt.md) and [B192](192-deaf-backup-refuses-deadlines.md).
