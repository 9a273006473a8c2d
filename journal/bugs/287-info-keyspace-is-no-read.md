# B287: `INFO keyspace` misses its connection's own writes

Found by a tester of clocks and positions, in the review of 0.3.0.

## How it shows

After a `SET` in the same pipeline, block or script, `INFO keyspace` did not count the key. In about half of 300 blocks on a backup it differed from that block's `DBSIZE`. A stale backup gave its old counts.

## Cause

It took a snapshot of its own, with no admission, and no regard to the request's view.

## Fix

`INFO keyspace` is a job like any read. In a block or a script, any `INFO` that has the section counts on that request's view.

An `INFO` with other sections must be answered in any state, and must not wait for a thread. It waits for its connection's writes, and leaves the section out if the node refuses reads. With keys outside database 0 its counts may still be a second old.
Leaving the section out of `INFO keyspace` too was rejected, since an empty reply says that there are no keys.

## Test

`info_keyspace_is_no_read.py`, and `info_counts_the_keys_that_its_connection_has_written` in the contract's tests.

## Cost

`INFO keyspace` can be refused, as `DBSIZE` can. A block or a script that both writes and names that section reserves every key, as one that lists keys does. At first a plain `INFO` did too ([B422](422-info-in-slow-write-stops-all-writes.md)). Not measured.
