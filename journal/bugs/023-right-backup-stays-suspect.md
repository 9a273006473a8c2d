# B23: a right backup stayed suspect after it had won the vote

Found by the review of a240445.

## How it showed

In `tests/bugs/digests/right_backup_stays_suspect.py` the wrong primary restarts in the middle of a vote. The quicker backup never served again, and the wrong node did.

## Cause

A vote in which everybody agreed was skipped, and so was never taken off the list of those lost. The list was only in memory, so a restart of the backup had the same effect. And the wrong node had forgotten its own digest.

## Fix

Every vote is counted. One that is won, with the silent members counted against it as before, takes the place of earlier ones on the same keys, so several slices can make up for a lost `verify`.
The votes and the state digests are saved in `store/digests.json`: the right node goes on after a restart too, and the wrong one still loses.

## Test

In `digests/tests.rs`: `a_backup_that_wins_goes_on_though_its_rival_has_forgotten_the_vote` and `later_votes_clear_a_backup_once_they_cover_all_that_it_lost`, which fail if unanimous votes are skipped,
and `a_vote_outlasts_the_restart_of_either_side`. "Other slices that match clear nobody", in an older test there, used the whole state for the other slice, and now uses another slice.

The script planted its value with B21's help. It now keeps the node from rebuilding itself, deletes the saved digests too, and also requires that nobody serves the wrong value. It shows the bug on the old program.

## Cost

The file: see B20.

## Attack

Nothing was found. The first script required the primary to serve a value, after a restart, that a comparison had shown wrong, which is B20 and B21, so no right store could set its scene.
The new one fails on a240445, for the old reason, and asks more. "Other slices that match clear nobody" used a vote on the whole state, which rightly clears a node now. It now tests what it says.
