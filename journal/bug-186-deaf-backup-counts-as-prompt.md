# B186: a slow backup that did not hear the primary counted as prompt (open)

Found by a tester of the mend of [B178](bug-178-one-slow-backup-and-late-clock.md).

## How it showed
B178's scene, and the slow backup also heard nothing from the primary. When the link cleared, a lock of 3 s had a second holder after 2.00 s, or 1.20 s with a delay of 1.8 s. It showed 6 times in 6.

## Cause
After a second of silence that backup's stamps have no echo, and its round trip was taken as 0. So a reading of unknown age voted, and no lag seemed to be hidden.

## Test
`tests/bugs/deaf_backup_counts_as_prompt.py`.
