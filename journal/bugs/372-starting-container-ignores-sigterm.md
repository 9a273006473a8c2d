# B372: as process 1, a starting node ignored SIGTERM

Found by a tester of deployments, in the review of 0.3.0.

## How it showed

A node that was process 1 of its namespace got SIGTERM while it waited for etcd. It joined, and still ran 30 s later.

## Cause

Linux drops a signal for which process 1 has no handler, and the node installed its own only after its start.

## Fix

It installs it first. Until the node has started, the signal ends the process at once, with 0, as safely as a kill would. A follower likewise handles signals before it first waits for a node.

## Test

`starting_container_ignores_sigterm.py`.

## Cost

One more thread.
