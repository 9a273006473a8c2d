# B683: a restarted follower went on over a gap in its log, and exited with 0

Found by a tester of archives, who attacked B679's fix.

## How it showed

A segment other than the newest was deleted or emptied. The follower failed, and its supervisor started it again. It then claimed the whole range, and no later write could be restored.

## Cause

At its start it read only the last segment, and took the others as it found them.

## Fix

It now checks that the log joins the copy, that each segment reaches the next, and that the copy's files have their sizes. It finds a segment's last group by searching from the end.
A note of the damage was rejected, since files may go while no follower runs. Reading the whole log could outlast the log that the nodes keep.
The error no longer begins with `cannot add to the backup`, for which the manual advises a rerun.

## Test

`restarted_follower_forgets_gap.py`, also with `truncated`. Both failed on the build before. A crash test cuts and removes each segment in turn.

## Cost

A start reads each segment's last group twice, which is up to about 8 of its 64 MiB.
