# B131: two damaged logs can still lose records that have a sound copy

Admitted by the fix for [B87](087-records-behind-damage.md), and shown by a tester of that fix.

## How it showed

Both logs with the newest writes have one flipped bit. The cluster stops and says so, and `accept-loss` gives up writes of which every byte is still on some disk.

- The bits are in different records of one batch. That batch is lost, and all after it.
- Or each is in the header of the log's last group. That group is lost. Before the next watermark nothing would stop the cluster, as in [B84](084-writes-after-the-watermark.md).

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

## Third fix

That left two copies that take more than 8 to 16 turns (`riddled`), since each turn doubles the tries. Two more ways now propose a join, once the others have failed. The batch's checksum still judges it.

- **Small places** (`columns.rs`). This entry used to say that no search could do much better, which was wrong. XXH3 is a sum of four terms, each of every fourth 16 bytes, under a last step that can be undone.
  So the choices of two such columns are looked up among those of the other two, and 40 places take about 2^21 steps. The join is taken only if no other choice passes too.
- **Wide garbage** (`likeness.rs`). Each stretch is taken from the copy whose bytes are more like those on which the two agree. The 8 to 16 most doubtful are tried both ways.

Of ten batches, so many were joined, with damage in turns at 24, 32, 40 and 100 places. The earlier ways were given one batch of each kind, and joined none. No join was wrong.

| damage at each place | 3 KB of text | 256 KiB of text, packed | 1 KB of noise | 256 KiB of noise |
| --- | --- | --- | --- | --- |
| a bit | 10, 10, 10, 0 | 10, 10, 8, 0 | 10, 10, 10, 0 | 10, 10, 3, 0 |
| 4 bytes of noise | 10, 10, 10, 10 | 10, 9, 0, 0 | 10, 8, 0, - | 10, 6, 0, 0 |
| 32 bytes of noise | 10, 10, 10, - | 1, 0, 0, 0 | 0, -, -, - | 0, 0, 0, 0 |
| 512 bytes of noise | - | 9, 7, 4, 0 | - | 0, 0, 0, 0 |
| 512 bytes of `0xff` | - | 10, 10, 10, 10 | - | 10, 10, 10, 10 |
| 512 bytes of a batch like it | - | 0, 0, 0, 0 | - | 0, 0, 0, 0 |

## Fourth fix

[B225](225-bad-line-and-bursts.md)'s search took a bad line's column from one copy in all rows, even where that copy had a burst across it (`cross`).
Now a byte of the column is the burst's if both its neighbours differ, and else the line's (`around_line`).

The idea as first noted gave the line only bytes with no such neighbour. That would have lost a join that was made before: a burst that ends just beside a flip.
Nothing tells it from a burst that ends on the column. So such bytes are choices of their own, in place of those that would only have cut a burst into pieces.

The search makes no more tries than it did, at most 2^10, so [B204](204-join-solves-for-wrong-value.md)'s reckoning stands. Some of them now fall in the line's lane, which that reckoning assumes of all.
The searches for a bad line were given random pairs with a line in 11 to 16 rows and bursts of 1 to 512 bytes, and were judged by the true bytes. None of those pairs was lost, and none took more tries.
But the attack found others that were, so the former search now runs too: [B234](234-join-lost-between-bursts.md).

| bursts | pairs | joined before | joined now |
| --- | --- | --- | --- |
| 2 to 8, in the other copy | 4,000 | 1,745 | 3,964 |
| 2 to 11, in either copy | 4,000 | 2,929 | 3,905 |

## What remains

Two copies, with no third, take more than 8 to 16 turns, and the damage is of one of these kinds. The cluster stops and says so, unless it is the last group.

- Wide garbage that looks like the records: noise in noise (`noise`), short noise in packed records, or an older batch. It lies in every column, and nothing tells its side.
- Over 30 to 40 small places, by the batch's size and by how they fall into columns. A batch of up to 240 bytes has no columns, and one of many MiB gains little by them.
- Over ten small places in one lane of one block of the checksum, or two choices that both pass. These are refused on purpose since B203 and B204. The table is from before that.
  [B220](220-bad-line-not-joined.md) won back those where the line is in one copy. `join_is_missed.py turns` shows the rest, and is expected to fail.
  The other copy's lone flips in the line's column are such turns. Bursts beside two lines are not joined either.
- Garbage that meets the other copy's. One such seam is found, in up to 128 bytes to 32 KiB of damage. Sectors that read as zeros have no limit.

**With the bytes that a log has, no search can mend all of it.** If records and garbage are both noise, only the checksum says anything about a choice. With n places, 2^n - 1 wrong joins each pass it by odds of 2^-64.
The hundred of `noise` leave some 2^36 that pass, and any is as likely as the right one. To take one would be a wrong answer. The limit of 40 places keeps those odds to 2^-24, where no choice is right.
That reckoning holds only for damage with no pattern. Flips of one bit in many rows pass far more often, which was [B203](203-join-takes-first-choice.md) and [B204](204-join-solves-for-wrong-value.md).

Nothing else has the bytes. A store or an archive has only checkpoints, and a sound store that is past the batch is used already (`Restoration::From`).

A checksum for each sector, in the segment alone, was worked through and not built. It would mend `noise`, but not `riddled`, where both copies are damaged in the same sectors, and nothing that is already written.
Whatever the unit, b bits of checksum decide no more than about b turns within it, and nothing mends a byte that is lost in both. Nor is it small: a group's padding may be empty, so the sums would change its size.
That is a second version of segments and folders, and new rules wherever a search finds a batch by the zeros before it. It would put every write at risk, for two disks that each spoil many sectors of one batch and report none.

## Test

- `tests/bugs/log_repair/sound_records_are_not_found.py batch`, `last`, `headers`, `torn`, `unnoted`, `sudden`, `neighbours` and `riddled` fail without the fix. `noise` is expected to fail.
- `log/tests/log/remains.rs` joins copies with damage in headers and records, with garbage and with bad sectors. It joins none that was cut or torn, and mends no group of a file's earlier use.
- `last_groups_with_damaged_headers_are_kept_through_any_crash` in `log/tests/log/crash.rs`, and `a_bad_last_group_is_damage_only_if_the_disk_has_noted_it_as_committed` in `crash_tests::folder`.
- For the second fix: `a_last_group_that_passes_for_torn_…` in `crash_tests::folder`, the two stories with `Loss::Torn` in `sim/tests/sim/last_copies.rs`, and every pattern of four damaged headers in two logs in `log/tests/log/remains.rs`.
- For the third: `copies_with_dozens_of_wrong_bytes_…` and `copies_with_wide_garbage_…` in `log/tests/log/remains.rs`.
- For the fourth: `join_is_missed.py cross last`, and `a_bad_line_is_joined_with_bursts_that_cross_…` in `joining.rs`. `a_search_around_a_line_tries_no_more_…` counts the tries.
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
But a torn write could hold up the restart: [B182](182-torn-write-waits-for-outsider.md), [B183](183-torn-search-reads-kept.md) and [B184](184-torn-write-on-full-disks.md).

With small values 133 restarts took at most 4.8 s. With values of 3 to 200 KB, on a machine with ten times more work than cores, 7 of 18 took over 8 s, and the worst 13.2 s.
That was work: each node reads two segments for every round of every search, joins that fail are tried again in each, and up to three nodes restore one after another. None of that has been cut.
With B182 to B185 mended, 30 such restarts lost nothing and took 0.9 to 6.4 s, but the machine had only a third of that load.

## Cost

A new message in a search (protocol 8). No file changes its format. A join that fails hashes up to about 1 GiB for each two copies, or a batch of over 1 MiB about 800 times. A search keeps up to 16 MiB of other nodes' damaged bytes.
The third fix adds a third to that, and up to 4 GiB if the copies differ in at most 40 small places. The slowest of the table's took 0.7 s more, and they need up to 12 MiB and one more copy of the batch.
After a power cut that tore a write, the first election waits for one search, in which each node of the sync set reads its last segments. If part of that write is sound and no other log has it, the node starts once more.
If the search keeps failing, that election needs an operator. `loss.json` has a new value for this, and the segment's link holds its room until there is a primary.
A node whose last group is damaged may now report a loss, where it used to be silent.

## Outcome

The search that the sections above describe is gone. Each batch now has [checks that locate the damage](../decisions/log-checks.md), and `noise` and `turns` pass.
What stays open is damage that alternates between the copies every few bytes. That entry shows why no checks of an affordable size can join it. `join_is_missed.py shredded` is expected to fail.

The last second is no longer silent. Each write has [a witness](../decisions/witness.md): a third log, from which it comes back, or the watermark, which stops the cluster.
`two_last_writes_that_vanish_without_a_trace_stop_the_cluster` loses a write on every seed without that. A write that had no witness, since only two nodes and no coordinator answered, can still go silently.

A group's padding could hold stronger checks for nothing, and that would mend the small batch of `shredded`. It was weighed, and not built: a batch that fills its blocks has no padding, so the bug would stay, behind a new format.

## A limit, and no longer an open bug

Every copy is damaged, so this lies outside [the fault model](../../docs/reference/contract.md#the-fault-model)'s promise to keep the write, and inside its promise to stop and say why. A write with no witness is now refused, which ends the one silent case.
`join_is_missed.py shredded` now passes only if the cluster stops, names a position just before the write, and has all that came before it once the loss is accepted.
