# B17: `on_primary=True` read from a backup

Found by the review of a240445.

## How it showed

For up to 5 s after a switchover, the Python package's `execute(on_primary=True)` missed acknowledged writes
(`tests/bugs/clients/python_on_primary_reads_a_backup.py`).

## Cause

The package remembers the roles for 5 s. The old primary refuses a write, but serves a read as any backup does.

## Fix

Such a block now ends with `ROLE`, and is sent elsewhere unless that says `master`. A backup could be promoted between its reads
and that `ROLE`, so inside a block the server says `master` only if the block itself runs as a primary's, under its lease.

## Test

`test_a_block_for_the_primary_is_not_answered_by_a_backup`, in `clients/python/tests`. It fails without the fix.
The promotion inside a block has no test.

## Cost

One `ROLE` for each read with `on_primary=True`, which briefly takes the lock under which the node replicates; not measured.

## Attack

A block with a command that neither reads nor writes, such as `ECHO` or `PING`, was taken for a write. It got no `ROLE`, and a backup answered it.
Now only a command that the cluster flags as a write spares a block the proof. The test has that case, which failed before.
A promotion inside a block was only read: `ROLE` goes by the same service as the block's reads.
