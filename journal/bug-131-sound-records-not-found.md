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

## Second fix

That left a last group which neither disk had noted as committed (`unnoted`, and `sudden`, where nothing at all shows it), headers in a row (`neighbours`), and several kinds of damage to one batch.

- **A bad last group is always looked for.** The start links its segment into `log.damaged/`, and notes it in `loss.json` as torn. That is no loss: the node counts as any that has restarted.
  But an election among restarted nodes waits for its search, as for a damaged log's. The search wants whatever follows in the last primary's epoch, since none of that has been given up.
  It asks only the sync set, and first only for what lies beyond the best log there, so an ordinary torn write restores nothing from another node. The note goes once there is a primary.
  A log whose end could not be read wants the same. A group that has lost its first sector is known by any later header in it. One that begins an epoch is found by that epoch's primary, whose first record has a group to itself.
- **Headers in a row.** A node sends each damaged stretch whole, with its offset. The searcher divides its own and the others' by the size of each batch that it has seen or joined (`Finds::join`).
- **One batch.** Three or more copies are joined too, by a vote on each byte. So are a byte with a different bit wrong in each copy, and garbage that ends where the other's begins. A small batch may have sixteen parts.

Taking the watermark for `seen.json`'s note was thought through and dropped. It misses `sudden`, and two lagging backups with torn writes would count as two lost disks.

## What remains

- Two copies, with no third, have garbage in turns at more than 8 to 16 places, by the batch's size (`riddled`). Garbage that meets is joined only up to 128 bytes to 32 KiB in the same way. Sectors that read as zeros have no limit.
  One checksum covers the batch, so each turn doubles the tries, and no search can do much better. Only a checksum for each sector would, which is a new format for logs, links and archives. That was not tried.
  The cluster stops and says so, unless it is the last group.

## Test

- `tests/bugs/sound_records_are_not_found.py batch`, `last`, `headers`, `torn`, `unnoted`, `sudden` and `neighbours` fail without the fix. `riddled` is expected to fail.
- `log/tests/remains.rs` joins copies with damage in headers and records, with garbage and with bad sectors. It joins none that was cut or torn, and mends no group of a file's earlier use.
- `last_groups_with_damaged_headers_are_kept_through_any_crash` in `log/tests/crash.rs`, and `a_bad_last_group_is_damage_only_if_the_disk_has_noted_it_as_committed` in `crash_tests::folder`.
- For the second fix: `a_last_group_that_passes_for_torn_…` in `crash_tests::folder`, the two stories with `Loss::Torn` in `sim/tests/last_copies.rs`, and every pattern of four damaged headers in two logs in `log/tests/remains.rs`.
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
  That is no new fault, since 37dc8b3 loses more there.
- The log's crash tests passed with 20 seeds, the folder's with 12, and the archive's with 100. Runs of the first two with 300 and 100 were stopped for time, with no failure.

Of the second fix, by its author: 21 power cuts of three nodes under load, each followed by a flipped bit in most logs' last groups, lost nothing and needed no operator.
A few took 8 to 15 s to elect, since a node that starts again ends the others' searches, which then paused. They now go on as soon as it is back.

Of the second fix, by a tester: 197 power cuts lost nothing. They had dead, frozen and older members, members outside the sync set, and restarts in the middle of a search. Nine accepted losses brought nothing back.
But a torn write could hold up the restart: [B182](bug-182-torn-write-waits-for-outsider.md), [B183](bug-183-torn-search-reads-kept.md) and [B184](bug-184-torn-write-on-full-disks.md).

With small values 133 restarts took at most 4.8 s. With values of 3 to 200 KB, on a machine with ten times more work than cores, 7 of 18 took over 8 s, and the worst 13.2 s.
That was work: each node reads two segments for every round of every search, joins that fail are tried again in each, and up to three nodes restore one after another. None of that has been cut.
With B182 to B185 mended, 30 such restarts lost nothing and took 0.9 to 6.4 s, but the machine had only a third of that load.

## Cost

A new message in a search (protocol 8). No file changes its format. A join that fails hashes up to about 1 GiB for each two copies, or a batch of over 1 MiB about 800 times. A search keeps up to 16 MiB of other nodes' damaged bytes.
After a power cut that tore a write, the first election waits for one search, in which each node of the sync set reads its last segments. If part of that write is sound and no other log has it, the node starts once more.
If the search keeps failing, that election needs an operator. `loss.json` has a new value for this, and the segment's link holds its room until there is a primary.
A node whose last group is damaged may now report a loss, where it used to be silent.
