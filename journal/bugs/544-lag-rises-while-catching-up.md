# B544: the lag of a backup that is far behind rises while it catches up

A lead of a tester of the core, in the review of 0.3.0. It was shown in the simulator, and not staged again on real processes.

## How it showed
A backup that was 20 s behind showed 25 s after five seconds of catching up. Reads were rightly refused all along.

## Cause
A backup kept the primary's last 128 answers, which span 6.4 s. One that was further behind reached none of them.

## Fix
The older half of those answers is thinned out evenly, and not dropped. A node that has not been fresh since its start keeps only the newest, so that it still counts as loading.

## Test
`the_lag_of_a_backup_that_is_far_behind_falls_as_it_catches_up`. Its first form, which looked after five seconds, failed without the fix. It now waits for the fall, since one seed took longer to reconnect. That form fails with the bug planted.

## Cost
A pass over 64 entries with each heartbeat, on such a backup only.
