# B30: a backlog of FLUSHALLs outgrew a backup's memory

Found by the review of a240445.

## How it showed

A backup with 400,000 small sets and `--memory 512MiB` was stopped while 40 `FLUSHALL`s were sent. Replaying them took it to 2.5 times its bound (`tests/bugs/memory/flushall_backlog_outgrows_memory.py`).

## Cause

A wipe adds a generation to every collection in memory, which stays until the wipe is published. Each worker had a wipe of its own under way. The spare places in a collection's list of generations were not counted, nor given back.

## Fix

A batch with a wipe is a barrier. It waits until it is the oldest, installs only its last wipe, and later batches wait for that.
Without that last wait, each wipe has to move all the later writes that have passed it: the test then took 5.7 times the steps of serial replay.
For the other strategies and the primary, the store drops generations that begin and end in one batch. Spare places are freed.

The script's backup now peaked at 504 MiB, and its primary at 518.

## Test

In `replay/tests/replay/backlog.rs`: `a_backlog_of_wipes_takes_no_more_memory_than_two` (7.3 times the memory without the barrier, and under 1.8 with it), and `flushall_among_other_writes`.
Both failed before the fix. `barriers_in_many_orders` (`replay/tests/window.rs`) looks for lost wake-ups.

## Cost

Wipes are replayed one at a time, by one worker, at about the primary's pace. Each batch is scanned once more, for a wipe. Speed is not measured here. No format or protocol has changed.

## What remains

A wipe still visits every collection in memory, and each slow reader or waiting checkpoint keeps one generation of each.

## Attack

The backups' part held in [B27's runs](027-hot-member-replay.md#attack), one of which had a `FLUSHALL` in every 300 rounds and 32 replay threads. In the model, wipes met claims and batches of several pieces.

The primary had the same bug. With its only backup stopped, 200 `FLUSHALL`s from 200 connections took it from 274 to 800 MiB, where its bound is 763: nothing was published, so every wipe's generations stayed.
A primary installs in order, so its wipe now passes over a collection that has no rows and is known to have none in the engine. It then peaked at 341 MiB.
Replay still may not, since an earlier write may be yet to come. The digests do not differ, as a wipe's own clears were never in them.
`wipes_that_a_primary_has_not_committed_take_no_more_memory_than_one` (`store/tests/store/bound.rs`) failed without that, and the model agreed for over 100 seeds with frequent wipes.

## Repeated wipes on a backup

On `d69fb746` the script often could not set its scene: after about 33 `FLUSHALL`s the primary answered `-TRYAGAIN`, because its one running backup was seconds behind.
A repeated wipe took the primary about 25 ms, since it skips collections that are known to be empty. A backup gave each of the 400,000 a new generation, in case an earlier write was still to come.

No earlier write can come if the wipe directly follows the readable position, so replay now skips them in that case too. The unchanged script then passed ten times of ten, in 10 s rather than 16.
A wipe that follows other records in its batch still takes the slow way.
