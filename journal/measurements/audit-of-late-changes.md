# An audit of late changes, edited tests and unsteady tests

A model that wrote none of this code read it, attacked it as a user, and ran edited tests on planted bugs.
It follows [the earlier audit](edited-tests-on-their-bugs.md). All builds used the `quick` profile, on a busy machine. A result is of one run unless it gives a count.

## Changes that only their authors had read

No bug was found in any of them.

| change | why it is safe |
| --- | --- |
| Replay's cheap wipe (`e0d5e9d8`) | It applies only if the wipe directly follows the readable position, so every earlier write is installed. A collection that it skips has no rows, early or late. |
| The cache of `DBSIZE`'s counts (`0fcebe02`) | A commit overwrites a shard's `changed_at`, and replay raises it. They cannot race: a transaction checks its sequencer after locking, and a roll-back waits for those locks. |
| Skipping empty shards in listings (`c6a6c56c`) | A record can be readable before it is installed. But its shard then counts as in a transaction, and loses its mark before it is unlocked. |
| `FLUSHALL` on a full disk, with `ONCE` (B267) | Every number below the kept head is refused. A copy that runs out of memory fails the whole commit. |

**The first three** were attacked together, on three nodes. Six writers sent transactions with flushes, swaps, moves and large sets in three databases, through switchovers, `verify`, and kills and rebuilds of backups.
Six readers asked every node for `DBSIZE`, `KEYS`, `SCAN`, `RANDOMKEY` and `SMEMBERS`, and a model checked each answer at its position.
Three runs had 210,000 transactions, 3,900 `FLUSHALL`s and 224,000 answers. None was wrong, and the digests agreed.
The same script found both bugs that were planted for it: the cheap wipe used for every wipe, and counts that ignore a wipe.

**The last** was attacked with twelve clients that sent numbers out of order, with short and long replies. The disk was filled and flushed in six ways, each followed by a restart or a switchover.
No write ran twice, no repeat got another reply, and scripts and functions survived. A `FLUSHALL` inside a script is refused on a full disk, and writes nothing.

## Edited tests, on their bugs

| test | planted bug | outcome |
| --- | --- | --- |
| `huge_record_meets_another_seal.py` (`e821dc95`) | a seal runs under the driver's lock | Both modes failed, with `NOREPLICAS`. |
| the promise checker's `serving` (`e821dc95`) | the lease lapses for about 0.1 s, after each second | Failed. **With 4 s between lapses it passed,** despite 58 refused writes: it judges writes only in the 1.5 to 3 s of calm between faults. |
| B262's script (`d69fb746`), as rewritten below | an overtaken read does not turn to the checkpoint | `longer` failed, with 16 of 22 reads refused. The plain case passes, as was known. |
| `every_changed_byte…` (`cb1f1b52`) | a follower does not check its archive's end | Failed. That commit's rest between reads of `CHANGES`, and its bound on a restore's memory, came with no test. |
| `feed_check.py`, as CI runs it (`fbc9f587`, `9ef82360`) | `ONCE` forgets one number in 64; the feed skips one record in 997; a restore does; a renewed key is swept at its old deadline | Failed on each, in the check meant for it. |
| its upgrade (`9ef82360`) | `finish-upgrade` accepts a mixed cluster | Failed. |
| `zone_check.py` (`fbc9f587`, `81777ff5`) | a backup in the primary's zone confirms a write | Failed. |
| `python_package` (`fbc9f587`) | the package does not use `ONCE` | Failed. **But it passed when all its writers had crashed.** It now fails then. |
| `feed_of_databases` (`3b5f6337`) | one database's swaps are not listed | Failed. |
| `renewed_deadlines` (`3b5f6337`) | a renewed key is swept at its old deadline | Failed. With its earlier, shorter deadlines it passed, so lengthening them made it stricter. |
| the fuzzer's short run | no limit on CPU time | It now starts with a script that never ends, and failed after 10 s. |
| a new unit test of `25048842` | a rebuilt member's old digest counts | Failed. It stages the order of digests and reports, not whole nodes. |
| `damage_that_is_met_only_after_the_start`, and eight of the engine's tests | blocks' checksums are ignored | Failed. So the fault checker's random `damaged-disk`, which can miss that, was left alone. |

## Unsteady tests

| test | cause | change | check |
| --- | --- | --- | --- |
| `parking::parked_requests…` | A pause ends the lease. An error of one line then replaces a reply of three, and the client waits for ever. | The server's tests inject no node faults, so their leases are 60 s. A missing reply fails. | 10 of 10 passed while stopped again and again for 1.1 s. |
| B262's script | It needed a number of reads within 15 s. | It runs until it has nine reads, where `longer` needed four. Writes outlast the reads, and answers are checked. | Both cases passed 10 of 10. |
| nine scripts that plant a wrong value, B22's among them | Each election scrubs a slice, and the hash secret was random. By calculation, B22's slices found the value too early in a few runs of 100. | A fixed secret puts the key last. The set-up waits for states. | Each failed on a planted form of its bug. |

That last check showed that **B133's script had stopped testing anything.** Its first `trust` had come to compare and rebuild the wrong node, so no wrong value was left.
It now plants the value after that `trust`, and asserts that the node was not rebuilt. It failed on its bug, and passed 10 of 10 without.

## Open bugs

[B211](../bugs/211-trust-stops-healthy-cluster.md) is mended. These were read and left:

| bug | why |
| --- | --- |
| B98, B104 | Both need huge requests to be spilled to disk. The smaller fixes in their entries only moved the limit. |
| B179 | A larger reserve makes B48 worse. Admitting writes against preallocated space is a redesign. |
| B222 | The fix changes when a node gives up its log during an election. A mistake there loses data, while the bug only costs time. |

## A second review

Another model, which wrote neither the changes nor the edits above, read the changes of behaviour from `3ddc7533` to `5421c0b1`. It did not read the code that was only moved. It found two faults.

- **The importer's unit test failed.** It expected `HGETDEL` to become `HDEL`, but that is now a known command and is passed on. The unreachable translation is removed.
- **A burst of over 64 KiB was still dropped by a later `UNSUBSCRIBE`.** A full output buffer was taken for a client that does not read. With 200 messages of 1 KB, 22 of 40 runs lost some; now none does.
  The request waits until the earlier messages have left the mailbox. It still gives up if the oldest is 1 s old, or if the node's mailboxes are full, so that `UNSUBSCRIBE` ends a flood.

On three nodes, `SET … IFEQ`, `DELEX` and `HGETDEL` gave the right replies and notifications, also with a 300 KB value and 200,000 fields, and the digests agreed.
Subscribers sent 110,000 `PING`s through four switchovers and a kill, before the mend and again after it. None took over about 20 ms.
The balancer, checkpoints and the index of a transaction's keys were only read.

It also ran the edited scripts on the planted bugs. Each of these cases failed:

| planted bug | cases |
| --- | --- |
| `trust` puts nobody in doubt | B22 (all three), B124, and both of `trust_clears_late_node.py` |
| `trust` takes all sound nodes to be alike | B172 (all three), B191 |
| `trust` clears suspects on the trusted side | B133, B145 |
| a node that has an ally condemns itself | B122 |
| a right node stays suspect | B23 |

It read the edits of B171's and B262's scripts, and found them as strict as before. A third reader then ran them: B262's `longer` failed on `b7ed51c`, with 56 of 56 reads refused, and B171 failed with the recipe's `recover` step deleted.
