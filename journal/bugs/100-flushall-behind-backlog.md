# B100: `FLUSHALL` was refused once deletions had piled up on a full disk

Found by the attack on the fix for B44.

## How it showed

[B44's journal](044-checkpoint-outgrows-disk.md#what-remains) foresaw it by reading. In `tests/bugs/disk_space/full_disk_with_reserve_lost.py flush` the reserve is lost, and a checkpoint of deletions does not fit.
After half a minute more of them, every write got `-TRYAGAIN the primary is overloaded`, and so did `FLUSHALL`. Only a larger disk ended that.

## Cause

A wipe passes checkpoints that are stuck, but it was admitted as any write is, and a store with three checkpoints' worth of backlog admits none.

## Fix

On a nearly full disk, a command or block that writes nothing but a wipe passes admission control, unless the primary's store is already waiting to save one.
It gets its checkpoint even if the store is congested.

## Test

That script, which failed without the fix, and `only_a_wipe_passes_a_closed_gate_and_not_where_the_last_room_is_for_elections` in `service.rs`.
Since [B103](103-lost-reserve.md) small checkpoints fit, so the script begins with one that does not. It failed without this fix until its scene was changed (see the end).

## Cost

None was found. A wipe is a few bytes of log.

## What remains

A backup whose own store is congested replays nothing, and so not the wipe. The primary stops admitting a checkpoint sooner, so that needs a backup with less memory than the primary, or very small objects.
It is by reading, needs the reserve to be lost, and is part of [B103](103-lost-reserve.md).

## Attack

Behind the script's backlog, a block of `DBSIZE`, `FLUSHDB` and `FLUSHALL ASYNC` got in and gave room back. So did a wipe after both nodes had been killed and started again.
Three nodes with disks of 760 to 900 MiB went through 26 rounds of filling, shrinking, deleting, kills, pauses, emptied folders and pipelines of 3,000 wipes. `FLUSHALL` never took over 0.6 s,
and every node was back, and agreed, within 4 s of it. Nothing was found. A backup with less memory than its primary was not tried.

## The script no longer guards this

Since [B103's third fix](103-lost-reserve.md#a-third-fix-deletions-go-ahead), deletions make their own room, so the original scene never gets its refusal. The scene that replaced it is weaker:
deletions are refused for room before any backlog forms, and it passes with this bug planted.

`flush_with_little_room.py backlog` guards it instead. There the store alone finds the disk full until writes of new data get "overloaded". With a wipe admitted as any write is, `FLUSHALL` got that error too.
