# B131: two damaged logs can still lose records that have a sound copy (mended in part)

Admitted by the fix for [B87](bug-87-records-behind-damage.md), and shown by a tester of that fix.

## How it showed

Both logs with the newest writes have one flipped bit. The cluster stops and says so, and `accept-loss` gives up writes of which every byte is still on some disk.

- The bits are in different records of one batch. That batch is lost, and all after it.
- Or each is in the header of the log's last group. That group is lost. Before the next watermark nothing would stop the cluster, as in [B84](bug-84-writes-after-the-watermark.md).

With either log spared, nothing is lost.

## Cause

A batch has one checksum for all its records, so neither copy can be told to be sound in part.
A last group that fails its checksum looks like a torn write, so no loss is noted, and no search is made.

## Fix

- **One batch.** A node that answers a search also sends its damaged copies of the missing batches. The searcher joins each with its own (`log/src/disk/joining.rs`).
  It divides the bytes that differ into at most eight parts, and tries every choice, first for the header's checksum and then for the records'. The last try takes zeros for bad sectors.
  A copy whose header is damaged is found by where the batch before it ends. The result must be in the outline, as any other batch, so nothing cut or torn returns.
- A damaged batch that was the last of its epoch was in no outline. Now it is, if its group's salted header vouches for the batches' headers, and a whole group follows.
- **The last group's header.** A start computes it again from the batches. If five of the eight bytes of the salted checksum agree, and the batches are sound and follow the log, the group counts as whole.
  It is copied to a new segment as every last group is, so no loss is noted and no operator is needed.
- **Other damage to the last group.** `seen.json` names a record that the node had synced and knew to be committed. If the log ends before it, in the same epoch, the bad group there is no torn write.
  The start notes a loss, with an outline through that record, and the search does the rest. It does not if a loss has been accepted since, or a later floor has replaced the record.
  The node cannot tell that the log ended there, so `accept-loss` is still needed. The crash test found that a torn restoration was taken for new damage, so the rule rests while one is due.

The first idea for the last group was to note as a loss any sound batch that follows the log's end. It was dropped: a reused file can have a tail that was cut in just that place, and only the salt tells the two apart.

## What remains

- Both last groups are damaged in their batches, or in more than three bytes of the checksum, and neither disk has noted them as committed, which takes up to a second.
  Two torn writes look the same. The watermark or a third node may know better, but a search by that needs a change to replication, which was not tried.
  So it is if the group begins an epoch, or if its first sector is gone in both logs.
- A byte is wrong in both copies, or they have garbage in turns at more than eight places, or garbage in one ends just where it begins in the other.
- One stretch of damage takes the headers of several batches, and the other copy of a later one of those is damaged too. Nothing says where the first copy begins.
  Four flipped bits are enough: one in each copy of two headers in a row.
- Only two copies are joined at a time.

## Test

- `tests/bugs/sound_records_are_not_found.py batch`, `last`, `headers` and `torn` fail without the fix. `unnoted` and `neighbours` are expected to fail.
- `log/tests/remains.rs` joins copies with damage in headers and records, with garbage and with bad sectors. It joins none that was cut or torn, and mends no group of a file's earlier use.
- `last_groups_with_damaged_headers_are_kept_through_any_crash` in `log/tests/crash.rs`, and `a_bad_last_group_is_damage_only_if_the_disk_has_noted_it_as_committed` in `crash_tests::folder`.
- `a_torn_last_group_is_dropped_whichever_block_was_lost` had a flipped bit in the group's header stand for a lost block. It now loses the block, or a sector, or has the bit in the batch.

## Attack

By the author: fifty rounds of B87's attack ran as before. Thirty more, under load and with failovers and power cuts, struck every 23rd batch in both logs at different bytes, and each last group's header.
They lost nothing, unless one batch was also destroyed on every node on purpose, and nothing that was given up returned.

By a tester who wrote none of it, on two and three real nodes:

- **No torn write was taken for damage.** 149 power cuts under load tore 459 writes of the log, by sectors or bytes. They followed cuts, switchovers, rebuilds, damage and accepted losses.
  In 88 `seen.json` could not be written. Some rounds reused segment files, or began on folders of a240445 or 37dc8b3. Each restart needed no operator, lost nothing, and brought back nothing that was gone.
  By reading, only an accepted loss lets a cut or a copy take a log back behind what `seen.json` names.
- Damaged last groups came back if only one disk had noted them, after a clean stop, and after kills during the search. Two of them among three nodes need `accept-loss`, which loses nothing. 37dc8b3 stopped there too.
- In eight rounds every log had three batches damaged, and in seven of those the restoration was torn. Seven came back whole. One stopped a batch after the first damage, which led to `neighbours`.
  That is no new fault, since 37dc8b3 loses more there. No fix was tried: the node that has joined one header would have to divide both nodes' damaged bytes anew.
- The log's crash tests passed with 20 seeds, the folder's with 12, and the archive's with 100. Runs of the first two with 300 and 100 were stopped for time, with no failure.

## Cost

A new message in a search (protocol 8). No file changes its format. A join hashes a batch up to 258 times, and holds four copies of it.
A node whose last group is damaged may now report a loss, where it used to be silent.
