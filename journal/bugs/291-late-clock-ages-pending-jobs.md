# B291: with one late clock, a job that was just delivered is claimed as idle

Found by a tester of clocks and positions, in the review of 0.3.0.

## How it shows

Two nodes are up, and the backup's clock is 15 minutes behind. A worker takes a job. The third node starts, and 0.1 s after its delivery `XAUTOCLAIM` gives the job to another worker, as idle for 15 minutes.

## Cause

Streams read the log's time, which follows the earlier of two clocks, and declared no use of the clock. `XADD *` gave IDs that were as old.

## Fix

[One rule for time](../decisions/one-rule-for-time.md): deliveries, claims, idle times and automatic IDs are refused while the time is not known to within 2 s. Below that, a delivery is dated by the later clock.

Always taking the later clock was rejected. If that is the wrong one, jobs are stranded for as long as it was ahead, and a stream's IDs can never come back.

## Test

`late_clock_ages_pending_jobs.py`, and `check_refusals` in the contract's tests of clocks, which sends every such command.

## Cost

Availability: with two nodes whose clocks are over 2 s apart, `XADD *` and consumer groups are refused, as deadlines are. `XACK`, `XREAD`, `XRANGE` and `XADD` with an ID go on. Speed was not measured.
