# B93: sealing a huge record holds up heartbeats

Found by a review of the fixes for B64 to B71, in a test that failed on a busy machine.

## How it showed

`memory::a_deep_pipeline_and_a_large_request_do_not_wait_for_each_other` got `NOREPLICAS` in 12 of 80 runs, eight at a time on a machine with a load of 150 to 400.

## Cause

`Driver::seal` ran under the driver's lock. It waits for a client's thread to copy its record into a tray, and then copies that into a batch. In those runs the ticker waited on a lock for over 250 ms
while the sealer took page faults. No heartbeat goes out meanwhile, and the lease is 500 ms. The ticker also sealed by itself, and so did `verify`, `reset-clock`, a handover and a step down.

## Fix

A seal is planned under the lock, runs without it, and is taken in under it again (`cluster/src/sealing.rs`). A lock of its own, the turn, keeps seals in order and each point on its batch.
A deputy thread does the seals that the ticker did, and the last one of a handover. The state machine hears `Closed` when that is in the log, which the simulator has always delayed.
A leader that steps down waits for no seal. It gives up the records that are not in its log yet, which no other node has, and whose writers are told `UNCERTAIN` in any case.
Only an epoch's first record is still sealed under the lock, before any client can have appended one.

## Test

`tests/bugs/failover/huge_record_stops_heartbeats.py`, and `huge_record_meets_another_seal.py`, which runs `verify` or a switchover during the copy. All three cases fail with 37dc8b3.
`a_leadership_may_close_or_end_while_a_seal_runs` in `leadership.rs` has the orders of events.

## Cost

One more thread, and the sealer takes the driver's lock once more for each seal. Not measured.

## Attack

A tester read the orders of closing, stepping down, `verify` and `reset-clock` against a running seal, and found nothing. [B92's model check](092-slow-write-under-locks.md#attack) then ran with writes of 40 MB,
through 9 kills, 8 pauses, 4 switchovers and 5 `verify`s, and with writes of up to 4 MB through many more. Every switchover and `verify` succeeded, and no acknowledged write was lost.
The faults came at random, so few can have met a seal. `reset-clock` was not run.

## A switchover gave up on the record

`huge_record_meets_another_seal.py switchover` then failed 8 runs of 10 at a load of 140. The switchover succeeded and the record was saved, but its writer was told `UNCERTAIN`.
A handover had one limit of 2 s, meant for a disk, for three steps: the seal, the primary's sync, and a backup's confirmation. A seal of 1.5 s left a healthy disk too little.

Each step now has its own limit (`Drain` in `replication/src/node/lead.rs`): 5 s for the seal, which waits for no disk, and 2 s for each of the others. Together they fit in a command's 10 s.
The script is unchanged. In the simulator, `a_switchover_answers_the_last_writes_though_each_step_is_slow` holds up all three, and catches the weakening `DrainInOneLimit`.

It costs time only where a write would have gone unanswered: a switchover can stop writes for 9 s if every step is that slow, and not 2. A stuck disk is still given up on after 2 s. So is a handover on SIGTERM.

## Attack on the handover

Another tester made 24 switchovers beside a write of 60 MB, and paused one backup or both for up to 3 s just after each began. No acknowledged write was lost, none that was refused took effect,
and writes went on within 0.6 s of the pause. Only six of the writes had run by then: three got `OK`, and three `UNCERTAIN`, each with both backups paused for 3 s.
Three switchovers, each with one backup paused, said that they had not finished. No seal was held up on purpose.
