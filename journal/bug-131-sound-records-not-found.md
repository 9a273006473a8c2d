# B131: two damaged logs can still lose records that have a sound copy (open)

Admitted by the fix for [B87](bug-87-records-behind-damage.md), and shown by a tester of that fix.

## How it showed

Both logs with the newest writes have one flipped bit. The cluster stops and says so, and `accept-loss` gives up writes of which every byte is still on some disk.

- The bits are in different records of one batch. That batch is lost, and all after it.
- Or each is in the header of the log's last group. That group is lost. Before the next watermark nothing would stop the cluster, as in [B84](bug-84-writes-after-the-watermark.md).

With either log spared, nothing is lost.

## Cause

A batch has one checksum for all its records, so neither copy can be told to be sound in part.
A last group that fails its checksum looks like a torn write, so no loss is noted, and no search is made.

## Why it is open

No fix has been tried, for lack of time. It takes two disks that fail at the same place in the log.
For the first, peers could send damaged batches too, and the searcher join two copies where they differ until the checksum holds.
For the second, a start could note as a loss any sound batch that follows the log's end in a group that it takes for torn.

## Test

`tests/bugs/sound_records_are_not_found.py batch` and `last`, which are expected to fail.
