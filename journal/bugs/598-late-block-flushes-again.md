# B598: a late copy of an import's first block empties the cluster again

**Found by:** A tester of the operator's tools. 0.3.0 has it too.

## How it showed

The network failed for 17 s just as `import --flush` sent its flush. The importer sent it again, copied everything, and exited with 0. TCP then delivered the first copy, which deleted the copy and the application's later writes.

## Cause

A block runs if its lane has the mark that it names. The first block named the empty mark, which also stands for an import that has ended.

## Fix

No block that changes data names the empty mark. A lane is first given a random one, by a block that does nothing else. Each attempt at that draws a new mark, so even a late copy of it cannot make a late flush due.

The requests outside blocks were read too. A late `RENEW` keeps expired keys for ten more minutes, and a late `SETNOTE` has the next run ask whether to flush. Neither changes data.

**Cost.** One more commit for each import. A late attempt leaves a mark of about 40 bytes.

## Test

`tests/bugs/migration/late_block_flushes_again.py`, which was seen to fail without the fix.
