# B91: a node that cannot open connections is not heard by nodes that restart

Open.

## How it showed

`tests/bugs/only_copy_cannot_call.py restarts`, in the attack on [B32](bug-32-leader-that-cannot-call.md). The primary's name lookups fail, and the other three nodes are restarted one by one.
After the last there is no primary, and `status` says that the newest writes may be only on the first node. Nothing is lost.

## Cause

Each node sends its reports on a connection of its own making. A node that has restarted is not trusted, so the election needs the word of the node that cannot call, and cannot get it.

## Fix

None. Two attempts help, and are not enough. A stream of the log is called back for, but that is asked on a control connection. And a primary that can call nobody
hands over, but it stays in the sync set, and is needed again when its successor restarts.

Reports could travel back on the connection that the other node made. That changes what every one-way fault does to leases and elections, and there was no time to test it.

## Test

The script, which is expected to fail.

## Cost

None.
