# B425: a script's `TIME` follows a jump of the monotonic clock

Found by a tester of the fixes to transactions and time.

## How it shows

The primary's monotonic clock jumps an hour while a script renews a lease of 10 s by `TIME`. The script commits, and the lease lasts an hour. 0.3.0 does the same.

## Cause

The clock's trust is judged before a request runs, and `TIME` reads the node's clock afresh, with no upper bound.

## Fix

Each `TIME` in a script or a block checks that its reading is at most 2 s past the latest that a peer has sent. Otherwise the request ends with `-TRYAGAIN the nodes' clocks disagree`.
Stopping `TIME` at the log's limit was rejected, since a script that waits for it would spin for as long as its node is cut off.

## Test

`script_time_follows_jump.py`.

## Cost

A running script that calls `TIME` is also refused once its node has heard no peer for 2 s. A jump of under 2 s still shows until it is corrected, a heartbeat or two later.
