# B68: whole pipelines were reset as idle

Found by the review of a240445.

## How it showed

`tests/bugs/memory/whole_pipelines_are_reset.py`: of 32 clients that each sent 10 MB before reading, some were reset with thousands of `INCR`s applied.

## Cause

Unread replies counted against a client while its next request waited for the node, though the node had stopped reading, so it could not finish sending.

## Fix

That time is not idleness (`Session::kept`). A connection that waits for room to read ahead runs nothing meanwhile, and keeps its place. During its turn
it may have 4 MiB of replies waiting, whatever its share. If such a client is evicted all the same, its input is dropped and it gets its replies and then an
error. It is reset only if it does not read those either. B67 has the rest.

## Test

`many_whole_pipelines_of_any_shape_only_wait` in `crates/abreast/tests/contract/answers.rs`: 40 clients with random pipelines. It fails without the fix.

## Cost

Pipelines that outgrow the shared pool run one at a time. The script takes about 40 s on a busy machine.

## What remains

A pipeline whose turn keeps another client waiting for 20 s is cut short: it gets its replies so far, and `-TRYAGAIN`.

## Attack

The fix had a hole: clients that pipelined reads, and read as fast as they could, were reset. Of 300 threads of one Python process with 300 `GET`s of 100 kB each, 9 and 60 were lost in two runs on a busy machine,
and up to 12 of 200 with larger values. a240445 lost 1 of 100. They were evicted because somebody had waited for a second in a long queue, although it was moving and they were not in its way:
some had been over their share for 10 s, and others held a few megabytes of an almost empty reserve and had paused for 1 to 3 s.

Now only a client that stops the queue has those short times. Any other is evicted only if it has stalled for 10 s and the queue stands still. With the whole of that change, two runs of 300 lost nobody.
Three tests in `crates/budget/tests/budget.rs` show the three parts. The first two were seen to fail without theirs.

The script took 58 s on a very busy machine, and its clients give up after 100 s.

A second review found that idle hogs then stayed for as long as the queue moved. With the shared pool full of half-sent requests, twenty clients that each took half a second to send 1 MB went one at a time,
and a `SET` of 100 kB took 7 s, for all the 45 s of the run. Now a holder that has stalled for 30 s is evicted even if the queue moves, once somebody has waited for a second. That `SET` then took at most 0.13 s.
Hogs that leave every wait under a second still stay. `an_idle_holder_does_not_keep_others_in_a_moving_queue_for_ever` failed before. One more run of the 300 readers lost nobody.
