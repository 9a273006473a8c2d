# B489: a slow script can commit a reading of `TIME` that has not come

Found by a second tester of the fixes to transactions and time.

## How it showed

A script worked for 500 ms by `TIME`, among keys that kept expiring, and stored its last reading. The next script's own `TIME` was 499 ms earlier. 0.3.0 passes.

## Cause

The fix of [B290](290-slow-script-expires-its-own-key.md) lets such a script's clock run on from the time of its commit. Only its reply waits for that.

## Fix

None yet. Waiting before the commit would hold the log's time, and so every writer, for the script's length. Left to try: make that reading a floor for the node's later ones. B290's fix stays, since that bug stored wrong data for scripts that did not poll.

## Test

`tests/bugs/clock/slow_script_commits_future_time.py`, which is expected to fail.
