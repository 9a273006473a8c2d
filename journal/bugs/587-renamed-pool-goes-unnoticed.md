# B587: a renamed pool goes unnoticed until the next checkpoint

Found by a tester of the fixes to disks.

## How it showed

On a quiet cluster, `store/pool` got a hard link elsewhere and was deleted, on every node. After a clean restart none had a store. A rename does the same. The data survives under the other name.

## Cause

Between checkpoints, the pool counts as deleted only if it has no name at all. [B531](531-renamed-log-goes-unnoticed.md) mended this for the log alone.

The testers' leads showed the same gap elsewhere. A deleted manifest or `.run` file stayed away on an idle node, and so did the label, the lock and the store's notes, among them a verdict against it.
A segment that `copytruncate` had emptied took writes behind its hole. An emptied folder was left with a lone `reserve`, or lost its log when the pool's restart came first.

## Fix

`cluster/src/node/files.rs` has the whole rule.

- The pool goes by its path. That is safe, since a store is always closed before its folder is swapped or set aside. The manifest and the runs are looked at a few times a second. A run that is cut short is marked for compaction, which mends it or reports damage.
- A file system in front of the node's own remembers each small file as it is renamed into place (now [part of `vfs`](../decisions/one-guard-of-files.md)), and puts back one that is missing or shorter. A lost lock is taken anew.
- A truncated segment is left for a new one, and the primary is asked for a checkpoint. A checkpoint of the node's own would have raced with a direct replay.
- All this is done once more before a stop or a restart in place. A file that vanishes just as it is needed now causes that restart, and no exit.
- The node and the engine hold the folder itself open. If its path leads elsewhere, they write nothing there, and the node exits. To go on in a new folder would have turned the moved one into an old disk that nothing marks as a copy.

## Test

`renamed_pool_goes_unnoticed.py`, and `files_are_put_back.py` with each harm. All seven of its cases failed on the build before, though `rotated` passed there in a second run. The script now also looks for the labels, and `rotated` failed there on that (one run).
`manifest` once lost a store under load, which was [B670](670-runs-put-back-too-slowly.md).

## Cost

One `fstat` for each group of the log, and about twenty `stat` calls in each round of maintenance. Not measured. Passing a truncated segment costs a `verify`'s reading.

## What remains

Segments behind the checkpoint are not put back, since they may be 64 GiB and no start needs them. Nor is `balanced`, or what has been set aside.
