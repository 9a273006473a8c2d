# B87: damage costs the sound records behind it

## How it showed
Both holders of the newest writes had one flipped bit after the checkpoint, in different records. The cluster stopped and said so. `accept-loss` went on without the writes from the later damage on, though each had a sound copy.

## Cause
A log has no holes, so damage ends it. The rest goes to `log.damaged/` and then `kept/`. This is what remains of B6.

## Fix
None yet. Keeping the log up to the damage was built, and saves the writes before it. Keeping the part behind it instead was thought through and dropped: the node could then not use its own store.
A fix is possible, but needs logs with holes, and an election that fills one from several nodes.

## Test
`tests/bugs/two_damaged_logs_lose_sound_records.py`, which is expected to fail.

## Cost
None, since it is open.
