# B712: a truncation of uncommitted log restarted both nodes, and lost a saved write

Found by a tester of the fixes of [B699](699-lagging-backup-meets-truncated-log.md) and [B707](707-truncated-primary-waits-for-ever.md).

## How it showed

The link between two nodes failed while three writes of 2 MB were under way, and both logs were truncated. When the link was back, each node restarted. There was no primary until a loss was accepted, and an acknowledged write was then gone.

## Cause

The repair of a truncation assumes that memory has every record. It did not. A batch left memory once it was synced, if the batches there took over a thirty-second of `--memory`, and reached the store only when it was committed.
A sender or a replay that read such a batch from the hole ended the node, which dropped all that the store had since its last checkpoint.

## Fix

Two rules, each of which keeps the saved write by itself.

- A batch stays in memory until the store has it. Admission bounds that on a leader. A backup's replay may lag by any amount, so it keeps at most an eighth of `--memory`, up to 64 MiB.
- A node that ends because it cannot read its log first takes the checkpoint that a clean stop would.

## On the way

Sparing the primary for `after == readable` too would have ended the restart and nothing else. The backup would ask for those records for ever, since no node has them.

Keeping a batch only until it is *committed* looked tighter. But replay takes it a moment after the commit, and a new leader's whole log may count as uncommitted, so that needs the same bound and leaves a race.

[B703](703-missing-log-folder-restarts.md) rejected a checkpoint after any failure, since the store may be unsound. After a failed read of the log it is sound.

## Test

`tests/bugs/storage/truncated_uncommitted_log_restarts_both.py` has the first rule, and fails on the build before. `crates/cluster/tests/cluster/lost_files.rs` has the second.

## Cost

A lagging backup with under 2 GiB holds up to four times as much log in memory. A primary holds a huge batch until its commit, and no longer reads it back for each backup.
