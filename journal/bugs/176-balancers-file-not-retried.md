# B176: the file that makes a restart wait for load balancers was tried only once

**Found by** a tester who attacked the fix for [B136](136-balancer-reads-from-restarted-primary.md).

**How it showed.** With no free inodes at the first check of `/primary`, the file `balanced` was never made, even once inodes were free. A later crash and instant restart did not wait.

**Cause.** The write was inside a `Once`.

**Fix.** Each check tries again until the file is there (`cluster/src/balancer.rs`).

**Test.** `a_file_that_could_not_be_written_is_tried_again`, beside the code.
It was not run without the fix at the time. A second reader has since put the code with the `Once` back, and it failed: there was no file after 1,000 checks.

**Cost.** None. A node whose disk takes no file still passes the check, since it would otherwise refuse reads and deletions.

**Attack.** The fix held: after 800 failed writes, the next check made the file.
