# B411: `status` waited 10 s for each member while the name server was silent

Found by a tester of the operator's tools, on 0.3.0.

## How it showed

On a numeric address, with four members that advertise names, it took 40 s.

## Cause

It asked each member in turn for its own row, and the lookups had no limit.

## Fix

It asks the backups together, and then the primary, with 2 s for each step. The other rows are those of the node that was asked.

## Test

`status_waits_for_name_server.py`.

## Cost

None.
