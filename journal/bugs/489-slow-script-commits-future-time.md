# B489: a slow script can commit a reading of `TIME` that has not come

Found by a second tester of the fixes to transactions and time.

## How it showed

A script worked for 500 ms by `TIME`, among keys that kept expiring, and stored its last reading. The next script's own `TIME` was 499 ms earlier. 0.3.0 passes.

## Cause

The fix of [B290](290-slow-script-expires-its-own-key.md) lets such a script's clock run on from the time of its commit. Only its reply waits for that.

## Fix

Such a script needs a stretch of real time in which no deadline passes, and Redis gives it one. So its next run stops the log's time, judges deadlines by that, and reads the true clock. The clock that ran on, and the wait before the reply, are gone.

B290's entry says that this would hold every writer. That is true of a hold in the sequencer. But the clock already holds the log's time behind a slow link, while writes go on and times to live count from the true time. The stop uses that.

| rejected | why |
| --- | --- |
| Make the script's last reading a floor for the node's later ones | A failover loses the floor, and keys would outlive their deadlines by `TIME`. |
| Tell the true time, and jump to each deadline that the run finds passed | It is B290 again: `DECR` of a key that was just set gives -1. |
| End the stop after 2 s | A script that waits for longer would be refused for ever. |

## Test

`tests/bugs/clock/slow_script_commits_future_time.py`, which failed before the fix, and `a_stopped_log_holds_only_what_needs_its_time` in the clock's tests.

## Cost

Availability, during the fourth run of a script that has lost two runs to deadlines and then waited for `TIME`. A request that meets a key which has just fallen due waits, and after 3 s gets `-TRYAGAIN`.
After 2 s the same holds for whatever reads the time, and backups refuse to show such keys. Redis would have answered nobody meanwhile. Speed was not measured.
