# B374: with 120,000 clients of `ONCE`, `FLUSHALL` frees nothing on a full disk

Found by a tester of the operator's tools, in the review of 0.3.0.

## How it shows

Another program fills the disks and takes the reserve. `FLUSHALL` answers OK and frees nothing. Its background deletions use up the last room, and a second one is refused.

## Cause

With over 2 MiB of heads a flush moved the databases, and left a deletion of each key to a log that had no room. Idle clients could not be deleted either, so it stayed that way.

## Fix

A wipe on a full disk writes up to 5 MiB again ([B284](284-full-disk-flush-forgets-once.md)), which is about 170,000 such clients. The log's share of a lost reserve is 16 MiB, and must hold that twice: in the log and in the store.
And when it has to choose, it leaves out the clients that are idle, whether or not the sweep found room to delete them.

**What remains.** With more clients than that in the last eleven minutes, and the reserve lost, the first `FLUSHALL` still frees nothing. A later one does, once enough of them are idle.

Replacing the heads by one mark, which makes every unknown client `-TOOOLD` for ten minutes, was rejected. It refuses all new clients, and 0.3 would ignore the mark and run writes twice.

## Test

`many_once_clients_block_flushall.py`, whose store went from 160 MiB to 3 in 1 s, and `a_flush_with_no_room_to_delete_is_a_wipe_among_very_many_clients`, with 150,000 idle clients and as many live ones.

## Cost

Such a flush holds other writers while it copies up to 5 MiB. Not measured.

## Later: the background finds room

The background deletions stuck for the reasons of [B103](103-lost-reserve.md#a-third-fix-deletions-go-ahead): their log and their checkpoint took the room of the merges. They also went on to other keys when they were refused, and so emptied no partition.
With both mended, the script's mode `more`, with 300,000 clients, has half of its room back in about 20 s. On a build with only the first half of that fix it had none after 60.
What remains is B103's limit on merges: a store of many millions of keys, with that many clients and no reserve.

## Later: no second flush is needed

Since [B588](588-flush-with-long-replies-frees-nothing.md), a wipe writes again as many heads as fit, which in the log's share is about 300,000. The primary finishes a flush by itself, at the latest when enough clients are idle.
`more` may now be a wipe, so `flush_with_little_room.py long` guards the background's way.
