# B102: a node with no store saves no writes until its copy has arrived

Open.

## How it showed

The journals of [B37](bug-37-trust-stops-the-cluster.md#what-remains) and [B38](bug-38-rebuild-without-room.md#what-remains) admit it. Of three nodes, one has lost its store and waits for room for its copy,
and another fails. None of 148 deletions was then taken, in 15 s. `status` says that no backup can save a write, and what the node waits for. No write is lost.

## Cause

Such a node gives up the stream of the log to ask for its copy, since it could trim none of that log, which would take the copy's room. One that the log no longer reaches has no log to go on with.

## Fix

None was tried. It takes two failures among three nodes, or one among two. The first kind of node could take its copy beside the log, and leave the log only while two others stand in.
That changes who may confirm a write, and needs the simulator to know about room. The second kind would need a log that begins after a gap.

## Test

`tests/bugs/node_without_store_saves_no_writes.py`, which is expected to fail.

## Cost

None, since nothing was changed.
