# B89: a wrong primary serves while the log is audited

## How it showed

`tests/bugs/wrong_primary_serves_during_audit.py` spoils a new value in the primary's memory, and makes the audit slow. Both backups agree against the primary, and it goes on serving the value.

## Cause

Until an audit ends, a primary with bad memory looks the same as backups that share a bug in replay (B21).

## Fix

Partly mended. A primary that only replayed the disputed writes now stops when the others agree against it.

That rule was not extended to writes that it ran. With a bug in replay it would stop the one right node and elect a wrong one, and what that works out from its wrong data stays in the log for good.
To stop all nodes instead would be an outage of right ones for every such fault.

## Test

The script is expected to fail. Its mode `elected` passes.

## Cost

None while digests agree.

## What remains

The value is served for one more audit, on top of the time until its checkpoint. That is seconds, and by estimate about a minute for the largest checkpoints.
