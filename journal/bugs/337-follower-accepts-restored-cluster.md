# B337: a follower "followed" a restored cluster, and saved nothing

Found by a tester of archives, in the review of 0.3.0.

## How it showed

A cluster was restored from an older archive, and a follower was started on a newer one. It printed `Following the log`, saved nothing, tied the folder to the wrong cluster, and exited with 0.

## Cause

A plain archive had no cluster id, and a restored cluster inherits the hash secret. The node took a mark beyond its log for a sign that it was itself behind, and the follower took the empty answer for having caught up.

## Fix

`backup.json` has the cluster's id. For archives of 0.3, which lack it, a primary refuses a mark beyond the positions that it has given out. An empty piece without a lag neither counts as caught up nor begins the archive's log. See [the follower's rule](../decisions/follower-knows-how-far-it-is.md).

## Test

`a_plain_backup_is_not_continued_from_a_cluster_that_was_restored_from_it`, `a_node_that_has_not_shown_the_copys_history_does_not_give_the_log_its_cluster`, and `follower_accepts_restored_cluster.py`.

## Cost

One optional field in `backup.json`, which 0.3 ignores. A plain archive can no longer be continued from the cluster that was restored from it, which the manual already ruled out.
