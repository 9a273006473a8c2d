# B139: the recipe cut a short history that one backup still had

Found by an attack on the fix for [B107](107-remade-value-mixes-histories.md), whose journal had foreseen it.

## How it showed
A backup joined the sync set after etcd's snapshot, and saved a write just before a power cut. The primary's disk was lost, and two nodes served on the snapshot (B85).
After "etcd has lost its data" the write was cut from the backup's sound disk, with no trouble in `status`. It showed in every run, and not if the power cut came 2 s later.

## Cause
A record counted as saved only if its node had noted it as committed, which takes up to a second, or if a second disk had it.

## Fix
A record also counts if its node had it from another, since it has then been on two disks. `seen.json` notes the last epoch that the node led, to tell.
That leaves out only a primary's own tail, which is the usual one that never committed. A primary cannot be all that is left of such a history: with no election of its own
it is in the snapshot's sync set, so nobody is elected without it.

If that backup's log was also damaged before the histories part, it ended there, and still nothing was said, though the write itself was sound in `log.damaged/`.
Logs are now compared by what they had before the damage, which `loss.json` has. The cluster stops, and the search then restores the log.

## Test
`tests/bugs/data_loss/remade_value_cuts_short_history.py`, and `they_stop_it_though_one_backup_is_all_that_is_left_of_a_short_history` in `crates/sim/tests/sim/losses.rs`, which fails on every seed with `Weakening::CutReceived`.
`the_tail_of_a_primary_that_was_cut_off_…` holds the other side.
The script's mode `damaged` and `they_stop_it_though_that_backups_log_is_damaged_before_they_part` (`Weakening::ForgetDamagedEnd`) show the damaged log.

## What remains
- If the value is not made anew, the backup still gives the write up: see [B85](085-unaware-nodes.md#attack).
- If nothing can be read of that backup's log, both copies are gone and so is etcd's value: that is [B86](086-old-disks-after-remade-value.md).

## Cost
After the recipe an operator must also step in for a backup that went down with a tail that never committed, or for such a primary if an earlier build last ran its folder.
Of 3,000 random runs of the simulator that ended in a power cut amid their faults, and the recipe, 9 stopped as `Forked`, and 2 without this rule.
With or without it, three others ended in a panic. That is the simulator's doing: it lets a late swap land on the new value, where etcd compares a revision that never returns. With a fresh version for the new value, none of the 3,000 panics.

## Attack
The one node that was left had taken over just before the power cut, so the write was in its own tail. The cluster stopped and named a position before it, in 6 runs of 6.
The recipe was also followed 18 times on etcd, under load and after kills, pauses and switchovers. It lost nothing, and never stopped without need.
With that backup's log damaged, nothing was said, which is mended as described above.

A tester tried eight variants of that damage afterwards, and the fix held in all.
