# B87: damage costs the sound records behind it

Found by a review of the fix for [B6](006-damage-behind-checkpoint.md).

## How it showed
A review of the fix for B6 gave both holders of the newest writes one flipped bit after the checkpoint, in different records. The cluster stopped and said so.
`accept-loss` went on without the writes from the later damage on, though each had a sound copy.

## Cause
A log has no holes, so damage ends it. The rest went to `log.damaged/` and then `kept/`, and nothing read it again.

## Fix
Logs with holes, and elections that fill them, would have touched every rule of replication. Instead the disk is put back as it was, and replication sees a restart.

- Before a start ends its log, it saves the log's *outline* in `loss.json`: for each epoch, its id and last position (`log/src/disk/remains.rs`).
  One process writes an epoch, so that names every record, and leaves out any tail that was cut.
- While no election is possible, the node looks for those batches in its own set-aside files and on the other nodes, by their own checksums (`cluster/src/restoring.rs`).
  It leaves out epochs that the coordinator knows for a fork's, and whatever lies past a later primary's floor.
- It saves what it has found, and starts again to append it. The loss is forgotten only if the log's end could be read, and has been reached and synced.
- If a record is in no log any more, but another node's store is past it, the node begins its log anew at that node's end, and offers the rest without a store.
- Reports say that a search is due. `accept-loss` waits for it, and so does an election of a shorter log among restarted nodes (`replication/src/node/search.rs`).

Keeping the part behind the damage in the place of the part before it was thought through and dropped: the node could then not use its own store.

## Test
- `tests/bugs/log_repair/two_damaged_logs_lose_sound_records.py`, unchanged, and `damaged_logs_are_restored.py`, with several damages, several epochs, kills and a hasty operator.
  `restored_logs_in_hard_cases.py` adds an earlier accepted loss, a lost header beside an empty disk, and a record that only a store has. All fail without the fix.
- `sim/tests/sim/last_copies.rs` has three stories, which catch the weakenings `ForceBeforeSearch` and `ElectBeforeSearch`. Random runs have holes too.
- `crash_tests::folder` crashes the ending and the restoring of a log at every step. `log/tests/log/remains.rs` damages every byte of a group, and random logs with cuts and reused files.
- `two_logs_with_damage_in_different_records_lose_nothing` in `cluster/tests/cluster/strain.rs`.

## Attack
A second engineer read the first version, and found four faults, each of which now has a test.

- If the empty segment that makes a cut had lost its header, the cut tail of the one before counted as the log's.
- So did an earlier use of that segment's file, if it had had the same name. The random logs found this.
- A fork's tail was restored, and the next check then set aside the whole log, with the cluster's own records before it.
- A segment without its header was read only up to its first hole.

A tester then ran 380 rounds on two to four real nodes: load, failovers that cut tails, a power cut, damage to every log, kills during the restoration, and a hasty operator.
Thirty had logs of hundreds of MiB, and eight began on a240445's folders. No write was lost unless a batch had been struck on every node, none that was given up returned, nothing looped, and `verify` agreed each time.
A truncated segment and lasting bad sectors were restored too: in 52 s, with one bad block in each log. Two kinds of search failed. Both are mended, and `sound_records_are_not_found.py` fails without either change.

- `mute`: a node that could not open connections could not search, and the cluster went on from the other's older disk. It now asks to be called back.
- `slow`: with 1 MiB of bad sectors in each log, each node took longer to read its own than the two minutes that it was given. There was no primary after seven minutes. It now has an hour.

A second tester attacked those two mends on real nodes. A call back that was half a second late, or a reset connection, still ended the search for good: [B150](150-failed-search-counts-as-done.md), mended.
The hour is a real cost. A third node, outside the sync set, whose reads hung, held up a search that did not need it for all of the 150 s that it was watched. `status` did not name it, and offered `accept-loss`.
In a second run that node was killed, and every write was back within a second. That is [B157](157-hung-node-holds-up-search.md), since mended.

## What remains
- A record with no sound copy still costs all that follow it, since they may depend on it.
- Sound records were not found if both logs were damaged in one batch, or in their last group: [B131](131-sound-records-not-found.md).
- A node whose free space and reserve cannot hold the second copy waits for room as it starts, and so does `accept-loss`. With room it went on, and lost nothing.
- If a segment's header and the end of the one before are both lost, a reused file's old groups can pass for the log's. Only the floors keep those out then, as with a node that comes back with an old tail. This has not been staged.

## Cost
Peer protocol 8, and two new kinds of file. A start that finds damage reads the log after the checkpoint once more. A restoration takes a restart, and room for a second copy of those records.
While the cluster is stopped, a node with a loss reads its set-aside files again, for up to half of the time, and has the others read theirs. `accept-loss` waits for a search, which a bad sector holds up by 8 s for each reading, and each further block by 0.5 s. A node whose disk hangs as it answers holds it up for an hour, unless it is stopped.
