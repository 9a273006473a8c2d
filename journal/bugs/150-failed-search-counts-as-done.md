# B150: a search that failed counted as done

**Found by** an attack on the fix for [B87](087-records-behind-damage.md).

**How it showed.** One log had a hole, and the other node had an older disk with the record that was missing. The search met a reset connection, or a call back that came half a second late.
The cluster went on from the older disk with no operator, and without the last second's writes, though each had a sound copy.

**Cause.** Every node counted as searched, whether it had answered or not, so the election stopped waiting. And a call back had 1 s to come.

**Fix.** A search that is awaited, finds nothing and could not look everywhere is tried five times, 3 s apart (`cluster/src/restoring.rs`). A call back for it has 5 s.

**Test.** Modes `reset` and `late` of `sound_records_are_not_found.py`. Each lost the write in three runs of three before, and in none of three after. Their controls pass on both builds.

**Cost.** If the search keeps failing, that election or `accept-loss` waits for 12 s more, and for 25 s more for each node that neither takes the call nor calls back.

## Attack

A tester reset the search's connections for longer than its five tries. The cluster then went on from the older disk, with no operator: [B156](156-five-failed-searches.md), mended.
Modes `reset`, `late` and `mute` still pass. In `late` an operator's `accept-loss` came during the search, waited, and was told that nothing need be lost.
