# B104: a block of over six million commands is refused under 64 MiB

## How it showed
Found while measuring the fix for [B75](075-record-of-small-entries.md), of which it is the rest. A node of 256 MiB takes a block of six million `RPUSH k v`, and refuses one of eight million, whose record would just fit.

## Cause
The packed commands take 96 MB, the replies 79 MB and more while they grow, and the write set and the record over 60 MB each. The smallest budget allows a request 302 MB.

## Fix
In part. Millions of commands repeat their names and keys, as their record does not. So after the first million, their pieces are compressed (`server/src/jobs.rs`), and the script's take 19 MB.
A piece counts as a sixteenth of its size at least, so that a block has an end. A number in place of each name would have saved only half, and nothing of a long key.

Whether the replies then fitted depended on the size from which their buffer had begun to grow. One that is over a sixth of the reserve now grows by an eighth, not by half.

A node of 256 MiB took full records of 8.3 million `RPUSH k v`, of 9.4 million with empty values and of 8 million with a key of 29 bytes. It took 5.3 million `SET`s and 14 million `INCR`s too.

Commands and replies still have no bound in the size of their record. Seven million `INCRBY`s with replies of 150 MB are refused, as an `MGET` of as much is, with an error and nothing written.
A block's commands must be kept in case it runs again, and its replies until it has committed. Only spilling both to the disk would take every such block within a bound on memory.

A later try counted only what a reply's buffer gains as it grows, and not the old one beside it. `replies` then passed, but twelve million commands were refused as before, after the primary had reached 439 MiB.
The allocator does hold both buffers while it copies, so that count is false, and every large reply could overdraw the budget. It only moved the limit, and was dropped.

A third try made that count true. The allocator gives each block of 72 MiB or more a mapping of its own, and grows it with `mremap`, which copies nothing. The budget counts only what such a block gains.
So a block is refused only if its commands, writes and replies really need about as much as the manual allows a request, and `replies` passes.

No fix takes every block whose record is small. `PING` adds nothing to a record, and a block must keep every command until `EXEC`. So for any amount of memory or disk, some such block does not fit.

## Test
`tests/bugs/requests/block_of_millions_refused.py` passes, also with `replies`, which failed before the third try. See also `millions_of_commands_take_little_memory_and_come_back_as_they_were` in `jobs.rs`,
and `a_reply_grows_to_nearly_half_of_what_a_request_may_use_from_any_start` in the budget's tests.

## Cost
Such a block is decompressed each time that it is gone through. Between a sixth of the reserve (48 MiB at least) and 72 MiB, a reply is copied more often as it grows. Larger blocks do not come from the reserve of touched memory.
A block that has no end can be up to sixteen times longer before it is refused, in the same memory.

## Attack
The data held, in two blocks of 1.2 million commands. The bound on memory broke: [B177](177-compressed-block-outgrows-memory.md), whose mend ends compression at 32 million arguments.
