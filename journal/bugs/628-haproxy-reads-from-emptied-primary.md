# B628: HAProxy's write port reads from a primary that is back at once with no data

Found by a tester of clients, TLS and rights.

## How it showed

The primary was killed, and started again without its folder, as a replaced container is. It was rebuilt before two checks had failed. In six kills, 2 to 30 reads on the write port missed an acknowledged write. 0.3.0 has it too.

## Cause

B136's fix goes by a file in that folder.

## Fix

A node that has an HTTP port and no log waits as long, unless the coordinator says that the cluster has never had a primary.

## Test

`a_primary_that_has_lost_its_folder_waits_for_balancers_too`, which was not run without the fix. The tester's script with HAProxy failed before it and passes now. That is not kept since it is a race.

## Cost

Such a node starts 1.5 s later, also if it is a new member.
