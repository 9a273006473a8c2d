# B563: the owners of long keys take a write over 64 MiB

**Found by:** A tester of [the owners of keys](../decisions/import-owners.md). It came with that design.

## How it showed

During an import, an `MSET` of 180,000 names of 201 bytes was refused as too large. The source's stopped the import.

## Cause

The record had each name again, in the table of owners.

## Fix

A name of over 16 bytes is listed under its digest. That first fix left about 30 bytes for each key, so 100,000 values of 650 bytes were still refused.

Now a write that is refused as too large during an import is rehearsed. If it would fit without the lists, they are written ahead, in records of their own, and the write runs again and finds them right.
Each step ahead is safe even if the write never comes: `handlers/import/ahead.rs` says why. A large write also leaves the entries of keys that it deletes, which mean nothing.

| rejected | why |
| --- | --- |
| Leave the entries out of the limit | The log's format has that limit too, and 0.3.0 would refuse the batch. |
| Give up the owners of that database | The client's write would pass, and end the import. |
| Estimate the lists' size, with no rehearsal | A write that is too large by itself would mark copied keys as changed. |

The commands in the first 64 KiB of a block may still write their entries again, and a followed write still clears the losses of keys that clients have changed.

**Cost.** A BLAKE3 digest for each lookup of such a key. Not measured. A write that needs the room runs three times, each with its own limit of CPU time. In single runs on a very busy machine, an `MSET` of 100,000 values of 650 bytes took 4.1 s, against 1.8 s with no import. One of a million of 45 bytes took 50 s, against 5.3 s. So the importer waits 2 s longer for each MiB of a block.
The lists' CPU time still counts towards a run's limit: there, two million keys of one byte were refused as too much work. With `--replace`, the cluster's own keys that it overwrites are deleted a moment before it.

## Test

`tests/bugs/migration/owners_push_write_over_limit.py` and `owners_take_room_of_many_keys.py`. Each was seen to fail without its fix.
