# B623: a resumed follower gave up without asking the nodes that had its log

Found by a tester of the operator's tools. 0.3.0 has it too.

## How it showed

While it was stopped, two members changed their client addresses, and the named node was rebuilt. It exited with "trimmed".

## Cause

It learned addresses from a refusal only if it had saved none.

## Fix

It learns them from every answer of its own cluster.

## Test

`follower_ignores_new_addresses.py`, which its finder saw fail.

## Cost

None.
