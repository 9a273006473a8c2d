# B29: one large record made every backup refuse reads

Found by the review of a240445.

## How it showed

On a busy machine, one `COPY` of 3.6 million members took every backup over 2 s to replay, so all refused reads at once (`tests/bugs/replay/one_large_record_stops_all_backups.py`).

## Cause

A batch is cut into pieces by key, so one worker had it all. It hashed the key for each member, built two lists of 3.6 million changes, and then searched the collection's tree twice for each member.

## Fix

Freshness is as strict as before. The record takes less time.

- A worker decodes, sorts and installs 16,384 writes at a time, and hashes a record's key once.
- A record's members of one key come in order. They share one search of the tree for each page, go on from the last change within the page, and fill new pages from the front. That serves deletions too, and every strategy.

On a machine with two runnable threads to a core, old and new side by side, one run each:

| the backup's longest lag, with one replay thread | before | after |
| --- | --- | --- |
| `COPY` of 3.6 million members | 1.58 s | 0.34 s |
| `RENAME` of the same | 1.17 s | 0.51 s |
| `LTRIM` of a million | 0.28 s | 0.16 s |
| `SPOP` of 1.2 million, which are scattered | 0.34 s | 0.48 s |
| its peak memory in all that | 1,310 MiB | 698 MiB |

## Test

`members_that_come_in_order_share_their_searches` (`replay/tests/replay/large.rs`) counts steps: without the second point, 200,000 members take 732,000, and it allows 100,000.
The other test there compares dense, scattered and unsorted runs with a plain map. The script passes, but it depends on the machine, and was not seen to fail in this work.

## Cost

Pages that are filled in bulk are full, so the next write to one divides it. That may be why the `SPOP` above was no quicker. No format or protocol has changed.

## What remains

One key's record is still installed by one worker, at about 0.1 µs for each new member and 0.2 for each deleted one on that machine.
A backup that is several times slower still can take over 2 s for the largest records, and then refuses reads until it is done.

## Attack

In [the comparison with a model](027-hot-member-replay.md#attack), a bulk was 7 members and a worker took 97 writes at a time, so both were common, also on partly cached collections and in batches of several pieces.
Nothing was found. The time of a very large record was not measured again.
