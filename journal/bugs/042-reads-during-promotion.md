# B42: a backup refused reads as it was promoted

Found by the review of a240445.

## How it showed

A few plain reads got `-TRYAGAIN this node's role has changed` from a node that was fresh before and after
(`tests/bugs/failover/promoted_backup_refuses_reads.py`).

## Cause

A connection looks for the node's new service only between its turns. The rest of a turn ran on the one that had ended.

## Fix

A request that is refused by a service that has ended waits until the connection has the next, and runs again. A connection that
has used the node as its primary is still refused and closed, so that its client looks for the new one.
By reading, a thread that took a service just as it ended would have answered `-LOADING`; it now takes the next.

## Test

`a_backup_serves_reads_while_it_is_promoted`, in `crates/abreast/tests/contract/sentinel.rs`. It fails without the fix.

## Cost

None to speak of; not measured.

## Attack

A million pipelined reads went to four nodes during 16 switchovers. Only connections that had used a node as its primary were refused or closed.
A node that was being rebuilt answered `-LOADING`, and no connection hung. Nothing was changed.
