# B194: a search for a torn write missed the copy of a node that had restored its log

**Found by** a tester of the operator's tools. The fix for [B183](183-torn-search-reads-kept.md) caused it.

**How it showed.** The last acknowledged write was damaged in both logs, and n1's log had a hole further back. n1 filled the hole from a third node before n0 started.
n0's search then found nothing, and the cluster served the value before, with no word to an operator.

**Cause.** B183 took a node with no loss on record to have all that it confirmed in `log/` or `log.damaged/`. But n1 had not seen its bad last group, took its log for whole, and moved the group to `kept/`.

**Fix.** n1 now sees that group, if it has left any trace ([B195](195-hole-hides-last-group.md)). That was not enough: a group that has lost its first sector may leave none, and the rest of it is still needed.
So a restoration leaves `restored.json`, until the node has caught up with a primary. Meanwhile every search reads its `kept/` (`set_aside` in `cluster/src/restoring.rs`).

**Test.** `hole_hides_last_group.py kept` and `traceless`, and `what_a_restored_log_set_aside_is_searched_…` in `crash_tests::folder`.

**Cost.** A new file, which older builds ignore. Bad sectors in `kept/` slow a search for a torn write in the restart that has restored that log.

**Attack.** A tester lost nothing in 13 rounds of random damage to headers and records, after 220 MB of writes and switchovers.
