# B69: a whole pipeline hung at a switchover

Found by the review of a240445.

## How it showed

`tests/bugs/failover/pipeline_hangs_after_switchover.py`: the client never finished sending. Since B56 it was reset after 10 s, with no replies.

## Cause

The connection stopped reading when its primary stepped down, and waited for the client to take its replies.

## Fix

A connection that will answer no more requests reads and drops them.

## Test

`a_whole_pipeline_that_meets_a_switchover_gets_its_replies` in `crates/abreast/tests/contract/answers.rs`. It fails without the fix.

## Cost

None known.

## What remains

A client that is still sending 10 s after the switchover, or 2 s after the node has written its last reply, is reset.

## Attack

Read for a way in which reading could resume after input had been dropped, which would splice two requests. There is none: both causes last until the connection ends. Its script and test were run again.
