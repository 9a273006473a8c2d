# B414: a short restart of one backup made a full one use up its reserve

Found by a tester of the core, on 0.3.0.

## How it showed

c stopped taking the log while 900 MB were written. b was stopped for 5 s. c then had no room at all, and not even `FLUSHALL` brought it back.

## Cause

A full backup took the log again as soon as the others needed it, on the ground that only deletions would come. But its whole backlog came first.

## Fix

A leader tells each full member how much log it lacks. That member takes it only if twice as much fits beside the room for deletions, or if it is no more than that room. Otherwise it goes on waiting for a copy.

## Test

`restart_uses_up_full_backups_reserve.py`.

## Cost

Gossip has one more field. If the only backup left has a backlog that would have fitted narrowly, deletions wait until it is given room.
