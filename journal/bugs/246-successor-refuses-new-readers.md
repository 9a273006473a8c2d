# B246: in a slow failover the successor refuses new connections' reads (open)

Found by a tester's runs of `promise_check.py`: `serving` failed after `distant_backup` with seeds 801 and 806. No answer is wrong.

## How it shows

One backup is behind a slow link, and the primary is killed. From 0.9 s after the kill until its promotion, 0.23 and 0.56 s later, the successor answered `TRYAGAIN` to all 31 reads on new connections.
It served all 201 on older ones. That breaks P37. In a quick failover it lasts some milliseconds.

## Cause

It is the cost of [B149](149-promoted-node-serves-write-port.md)'s fix. After 0.9 s the Sentinels name a leader that is not yet promoted. That node cannot tell a backup's reader from the primary's client, so `may_be_sought` has it refuse both.

## Why it is open

**No fix was tried.** The Sentinels could name no leader before it serves, and the refusal could then go. That changes what every client library sees in a slow failover, and there was no time left to attack it.
Undoing B149's fix would be worse: the primary's clients would get a backup's reads.

## Test

`tests/bugs/failover/successor_refuses_new_readers.py` slows the syncs in place of a link, and is expected to fail.
