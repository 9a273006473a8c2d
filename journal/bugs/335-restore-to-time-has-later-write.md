# B335: after a stall, a restore to a time had a write that was sent later

Found by a tester of archives, in the review of 0.3.0.

## How it showed

The peers' links stalled for 0.4 s. A client read `TIME`, and sent `FLUSHALL` 0.2 s later. A restore to that time replayed the flush.

## Cause

A batch had only the log's time, which stops 0.15 s after a peer's last reading. `TIME` runs on, and writes are taken for as long as the lease lasts. On a link that is slower than that, the log's time is always behind.

## Fix

The cluster clock notes the last moment at which it held the log's time back. The sealer asks for it once a batch is closed. If the batch's time is earlier, its first record gets an event with that moment, at which every write in it had been sent and none had been acknowledged.
A restore, the list of flushes and both ends of what an archive covers go by that time.

The same goes for a log's time that is ahead of a corrected clock, which would leave out an acknowledged write. That case is from reading.
The first version followed the clock any distance, so a primary whose clock jumped by an hour could have dated a write an hour late. The event is now at most 0.5 s from the log's time, since the lease ends before a right clock gets that far.

A batch without writes gets no event, since admission control relies on telling those. So the search does not let such a batch pull in a later write.
0.3 skips events of unknown kinds, so the format level stays. A log that a primary of 0.3 wrote has no such events, and keeps the error.

## Rejected

- Having writes wait while the log's time is held. On a slow link every write would wait, and with a wrong clock the manual promises that writes without deadlines go on.
- A field in the batch's header, which needs a new format level.
- A record of its own, appended before the seal. A write could come between the two, and a seal can have several batches.

## Test

The unit tests in `log/src/true_time.rs`, `a_time_leaves_out_a_later_write_that_has_a_held_back_time`, and `restore_to_time_has_later_write.py`.

## Cost

Each seal takes the clock's lock once more. While the time is held, a batch has 11 more bytes, and a node with subscribers unpacks it. Not measured.
