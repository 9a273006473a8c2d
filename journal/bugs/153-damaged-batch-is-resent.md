# B153: a batch that had gone bad in memory was sent for ever

**Found by** an attack on the fix for [B111](111-outvoted-primary-serves-again.md).

**How it showed.** A bit flipped in a batch that the primary had on its disk and still in memory. A backup that came back empty refused it, asked again, and never caught up. With no other backup, no write could push it out of memory.

**Cause.** Only the receiver checks a batch from memory, and the sender learns only that the stream has ended.

**Fix.** A stream begins by checking the batches that it will send first. A bad one is dropped from memory with all before it, as far as the disk has them (`cluster/src/tail.rs`), and that is logged.

**Test.** `damaged_batch_in_memory_is_resent.py`: the backup was still loading after 20 s in three runs of three before, and served in all three after. The control passes on the old build.

**Cost.** A checksum of about 1 MiB, or of one larger batch, when a stream opens.
The emptied node in mode `emptied` of `wrong_primary_serves_during_audit.py` was held back by this bug, and now soon votes again. That mode still fails without the fix for B111.

## Attack

A tester damaged eight batches, spread over 10 MB of memory, for an emptied backup and for one that was only behind. Two more runs flipped a bit in a batch's header.
Each time the backup served within 2 s, every damaged batch was logged once, and `verify` agreed. A batch that goes bad before it is written was not tried.
