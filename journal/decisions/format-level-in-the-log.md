# The format level travels in the log's marks

In force. It completes [rolling upgrades](rolling-upgrades.md).

## The problem

The level was a field of the metadata, and its type lived in `replication`, which `log`, `engine`, `store` and `commands` cannot name.
No writer looked at it, so it had never been raised, and each change since 0.3.0 was hidden in bytes that 0.3.0 passes over.
That cost ten bugs. The metadata also reaches each node at its own time, and the log can overtake it. To label an archive, a node
had to poll its primary's reports until one vouched for a level (B340, B341).

## Where to put it

| option | why not, or what it costs |
| --- | --- |
| Pass the metadata's level down to the writers | Nodes change at different positions. Anything that must be the same everywhere, such as a digest, could not depend on it. |
| A key in a system table | It changes the digest, a flush must keep it, and the log and the engine could not read it. |
| An event in one record | It is gone once the log is trimmed, so checkpoints, copies and segments would each need their own note. |
| A new field in `Mark` | The batch's header has no free byte, and peers' messages are positional. Even level 8 would change. |
| **In `Mark`, stored in the top four bits of the scrub's cursor** | Chosen. The cursor is below 4,096, so a mark of level 8 has the bytes that it had, in headers, JSON and messages alike. There is room up to level 23, and a later level can define a longer header. |

Marks already are in every batch, segment, checkpoint, copy, archive and snapshot. So a restart or a rebuild needs no code, and
asking costs one load from a struct that the writer already holds. The polling for an archive's label was deleted.

The metadata still decides, since only its swap can exclude a start of an old build. The primary follows: at its next seal, which
then ends in a checkpoint, or in its first record. An accepted loss may take the log back before that point, and the next
leader's first record raises it again.

A running node now also raises the level in `node.json`. Before, only a start did. If etcd had been put back meanwhile, the old
build would have been let in, and would have taken the new batches for damage. The label is written within moments of the change,
and not strictly before the first such batch: that would make the log wait for a small file on a full disk.

## Testing against the real release

The test of upgrades used this source with a number changed, so it could not see a changed message or file. It now builds the last
release from the repository's history, which costs the same one extra build. A program checked into the repository would be
tens of megabytes a release, for one architecture.

Code that only served running nodes of 0.3.0 was deleted, with the two scripts that needed that program. Its stored data still opens.
