# Testing the engine

**Decision.** The engine is tested through its public interface alone, with thresholds that the tests shrink (`Tuning`), and the tests are judged
by the planted bugs that they catch. Of 40 such bugs they now catch all, two of them only in a test that is run by hand.

## The problem

The engine holds all the data, and its tests had 60 keys in the comparison and two in the crash test. Of 21 bugs that were planted in it, six passed.
Then runs moved into a pool of reused extents, where a mistake no longer fails to open a file, but reads another run's bytes.

## What there is

All are in [`crates/engine/tests/engine`](../../crates/engine/tests/engine).

| module | what it does |
| --- | --- |
| `faults` | A crash, an error and a full disk at every operation, of a new store and of one that began as an export: about 860,000 recoveries, in a minute. |
| `damage` | Flips every byte of a store with a dictionary and merged runs, in a pool and in an export. Loses and cuts files, and moves intact blocks. |
| `history` | Compares with a plain map over 32 seeded histories of 400 checkpoints, in about 20 s. It fails if a kind of event, such as a preempted merge, never came. |
| `space`, `pool`, `work` | Count bytes on the disk, and reads. Nothing is timed. |
| `wipe` | Looks for old data after a wipe. |

Three devices keep them free of the formats:

- **A merge is paused in the hasher,** which the caller supplies and which a merge calls for every key. The pacer is called only every 64 KiB, and never
  between a merge's claim and its first write, where one of the real bugs lay.
- **What a wipe leaves is counted, not searched for.** A marker would be compressed beyond recognition. But the pool must have exactly as many bytes
  that are not zero as the new runs have.
- **The bytes that a run owns are counted too.** As many flips must be noticed in the pool as in the export, which has no others.

Two longer searches, of 1,000 and of 500 further histories (560,000 commits, 445,000 compactions, 13,000 crashes), found nothing.

## Real bugs

The first two were found by reading, and then shown by a test. Neither gave a wrong answer.

- A compaction that claimed its inputs just before a wipe, and began to write just after, left the old data in spare extents.
- A partition offered only its largest compaction. So while it awaited a long merge it got no short ones, and with more long merges due than threads,
  checkpoints stalled. The first test of preemption had only one long merge, and passed.
- The simulated disk counted a hole as free even after a power loss had undone its punch.

## Planted bugs

Each was one line behind a switch, in a copy of the engine. The table names the modules that failed; the slow ones were not run for every bug.
`main` is the comparison with the in-memory engine. The first six are those that used to pass.

| bug | caught by |
| --- | --- |
| tombstones are dropped while older runs are being merged | `history` |
| a commit that is tried again after a full disk loses its runs | `history` |
| old dictionaries are dropped from the manifest | `history` |
| old runs are decoded with the newest dictionary | `history` |
| a checksum ignores the block's place | `damage` |
| offsets in a run are cut to 32 bits | `pool`, by hand |
| offsets in the pool are cut to 32 bits | `pool`, by hand |
| a checksum ignores the block's run | `damage` |
| a merge's inputs are freed before the manifest is saved | `faults`, `history` |
| the same, only for the runs that a start found | `faults`, `history` |
| the runs of a manifest whose saving failed are freed | `faults` \* |
| an export does not hold its extents | `pool`, `history` |
| the pool is not synced | `faults`, `history` |
| the pool is synced for checkpoints, and not for compactions | `faults`, `history` |
| a failed sync is forgotten | `history` |
| a punch reaches into the next extent | `damage`, `pool`, `wipe`, `main`, `history` |
| the pool is cut below extents that still count as spare | `main`, `history` |
| a run's extents are taken to be adjacent | `pool`, `space`, `main`, `history` |
| a tombstone is dropped if the next eight runs lack its object | `history` |
| a clear is dropped if no older run has the key's header | `space`, `main`, `history` |
| a merge drops clears | `history` |
| two merges claim the same runs | `work`, `main`, `history` |
| a merge's output is installed after a wipe | `wipe`, `main`, `history` |
| a partial scan claims the whole range | `work`, `history` |
| a wipe's runs reuse spare extents | `wipe` |
| a wipe leaves the spare extents | `wipe` |
| extents that are freed after a wipe become spare | `wipe` |
| free extents are spare after a start | `wipe` |
| runs' own files are not deleted | `wipe` |
| a wipe keeps the dictionary | `wipe` |
| a wipe's runs use the old dictionary | `wipe` |
| a wipe keeps the sample for the next dictionary | `wipe` \* |
| a dictionary that was being trained outlives a wipe | `wipe` \*, by a race |
| extents are never reused | `pool`, `wipe` |
| tombstones are kept while there is any older run | `space` \* |
| tombstones do not count as garbage | `space` \* |
| a large value weighs as one block in the sample | `space` |
| a long merge is never preempted | `work` |
| a compaction that found the disk full goes first again | `pool` |
| a scan reads any number of blocks | `work` |

\* Not at first. Four of these passed, and got tests of their own. The kept tombstones made compactions go on for ever, and a test that hung now fails.

The histories do not catch the failed manifest: it needs an error at one operation, a commit that is given up, and a crash before the next. Trying every
operation finds that at once. Preemption was rare in them too (none in 32 histories, and now about 70), until some wrote several mebibytes to one partition.

## A second round: long values, a scan's far end, long members, the clock and writeback

Somebody who wrote none of that code planted 38 bugs in it, each behind a switch, and ran the quicker tests of the crate concerned; for the clock also one contract test.
**They caught 27.** Nine more got tests of their own, each of which was seen to fail with its bug. One changes nothing, and one is still not caught.

| where | planted | caught at once | by |
| --- | --- | --- | --- |
| blocks, the codec, values that a merge copies | 15 | 14 | `history` 9, the symbols' round trip 4, `main` 1 |
| a scan's far end | 4 | 3 | the store's `model` 2, `work` 1 |
| long members, trims, `SETRANGE` | 10 | 6 | the commands' `behaviour` 4, `against_redis` 2 |
| the clock's refusal | 6 | 4 | the contract's `clocks` 3, the clock's simulation 1 |
| writeback | 3 | 0 | |

| bug that passed | why | now caught by |
| --- | --- | --- |
| a block's checksum leaves out its long values | the specimen's values are all short, or out of line | `damage` |
| a backward scan gives the wrong end as its far end, and never gets a huge member | the store's model has no huge members | the store's `cache` |
| pieces' numbers are little-endian | no member had over 256 pieces | `behaviour` |
| a member is taken to begin again at its 257th piece | the same | `behaviour` |
| a member's digest covers only its first piece | it shows only if two members' hashes collide | `behaviour` |
| a node that has heard nobody doubts no deadline | no test asked so early | the clock's unit tests |
| a read that runs again as a transaction forgets the clock's doubt | it takes one key that is just due and another in doubt | the server's unit tests |
| a write that ends wakes no waiting write | the quick tests' disks are too fast for a write to wait | `writeback`'s unit tests |
| a write that ends frees the bytes of those before it too | the test ended all the writes before it began more | `writeback`'s unit tests |
| a scan drops the error of joining a member over the budget | it changes nothing: the command checks the budget again | |
| writeback waits on the file's first opening, and so takes a disk's error away from the next sync | only a real device that fails a write shows it | **nothing** |

The engine's histories never give a scan a far end, so the engine's answers with one are checked only through the store's model.

## By hand

```sh
ABREAST_HISTORIES=100..1100 cargo test --release -p abreast-engine --test engine history   # ten minutes
cargo test --release -p abreast-engine --test engine -- --ignored                          # writes 4.5 GiB under TMPDIR
```
