# B670: deleted runs were put back so slowly that a kill seconds later cost the store

Found by [B587](587-renamed-pool-goes-unnoticed.md)'s script, once, under load. The script had then been eased, and is now as it was.

## How it showed

The runs of a rebuilt node, 80 MB in all, were deleted. It was killed 4 s later, and its next start set the store aside.

## Cause

There were up to 200 runs, and each waited for three syncs before the next began. So 7 ms a sync was enough.
And only compaction's threads looked for lost files, at every 16th look for work. With eight such clusters on four cores that alone took up to 2.2 s.
Busy cores did not bring the loss back in 36 runs, and slow syncs did at once. Which of the two struck the first time is not known.

## Fix

The store has a thread for this, which looks ten times a second at ordinary priority. All runs get their names before the first sync, and the folder is synced once.

## Test

`files_are_put_back.py manifest slow`, which failed on the build before.

## Cost

A power cut during the syncs may leave a torn run where it would have left none. Checksums catch that, and either costs the store. A kill during the copying itself still does.
