# B245: B227's fix gave the epoch to a distant node

Found by the tester who attacked [that fix](227-accept-loss-elects-empty-node.md). No write was lost.

## How it showed

Two nodes were empty, and the one with the data was a round trip of 1 s away. `accept-loss` of an empty node elected that one, which can hold no lease, and said that it had not finished.
A primary with all the data followed by itself, after 6.2 s. Before B227's fix the command succeeded, in 4.8 s.

## Cause

`forced_leader` let an empty node lead only if the holder had no coordinator. It did not ask whether the holder was far.

## Fix

It asks that too.

## Cost

Where the holder's store is suspect, the epoch still goes to the best sound store, though that is far or has no coordinator. The command then says that it did not finish, and a primary with all writes followed within 11 s.
Before B227's fix such a command could fail every time, and giving way to a worse store would risk that again.

## Test

`tests/bugs/data_loss/accept_loss_with_distant_holder.py`.

## Attack

Every key was read back right in nine scenes, with a far holder, all nodes far, 200 MB of data, a missing member or a node killed midway. If the asked node is killed while it fetches, `accept-loss` must now be run again.
