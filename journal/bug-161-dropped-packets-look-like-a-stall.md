# B161: a client whose packets the kernel dropped is evicted as if it had stalled

Found by the script of [B67](bug-67-budget-deadlock.md), which failed in a full run of the tests. **Open.**

## How it showed

600 clients each pipelined four `SET`s of 1 MiB, and one was evicted. With six copies of the script at once, one to three were in every copy. 37dc8b3 has shown it too. Nothing deadlocks, and nothing is lost.

## Cause

A client that waits for memory is not read from, so its data fills the kernel's buffers. In those six runs the machine reached TCP's threshold for memory pressure, and each had over a hundred segments dropped, and 76 to 243 timeouts of retransmission.
We infer that the sender then backs off for seconds. When its turn comes, half a request lies still for 3 s, which is the rule for eviction. Single connections were not traced.

## Fix

None has been built. A client might be allowed to stall for as long as the node has just made it wait, or a waiting connection's receive buffer be bounded. Both change when hogs are evicted.

## Test

`tests/bugs/pipelined_large_writes_deadlock.py` is now expected to fail. It shows this only beside other heavy traffic. Its mode `stall` has the same load and limits, and must pass: it fails on B67's deadlock alone.

## Cost

None, since it is open.
