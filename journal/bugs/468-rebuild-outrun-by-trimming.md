# B468: under load, a rebuild was sent round after round that it did not need

Found by the fixer of disks and archives, when an existing test failed on four busy cores. 0.3.0 has it too.

## How it showed

`room::backups_that_have_no_room_for_their_copies_go_on_saving_writes` ran into its limit of 60 s in four runs of four, with ample room on every disk. The primary kept logging `the log is outrunning the copy`.
On 0.3.0 it took 13 to 25 s in three runs, and had sent 67 rounds when a fourth was ended at 28 s. Why it had become worse was not found. The direct reads of [B332](332-checks-read-page-cache.md) were suspected, but with them it passed four runs of four, and it also failed in RAM.

## Cause

The sender asked whether its own log still reached back to the copy. A node that is rebuilt goes on saving the log, so the primary rightly trims what that node has confirmed. A round then counted only if it ended before the next trim.

## Fix

The primary's log need reach back only to what the receiver has confirmed. The receiver already says if its own log does not reach the copy.

The test of the primary's room for log still counts from the copy. Relaxing that too was tried, and took away the second round that `a_run_that_is_cut_between_rounds_is_sent_again_under_its_name` stages.

## Test

The test above. It shows the bug only on a busy machine.

## Cost

The installed copy may be older, so the node has more log to replay.
