# B464: an import that resumes after a roll-back loses a renewed key

**Found by:** A tester of [the redesign of imports](../decisions/import-goes-on-only-on-proof.md).

## How it showed

A follower was stopped, the nodes ran 0.3.0 for a while, and a key that Redis had renewed was swept. The next run exited with 0 without it. 0.3.0 alone gave 1.

## Cause

A lapsed hold that was still there was taken as proof, but 0.3.0's sweeper does not break holds. We had known that, and had only given an upgrade step.

## Fix

If the hold has lapsed and the epoch has changed, a run also needs the count of keys from a clean stop to be unchanged. Otherwise it doubts, as after a broken hold.
A client's write after a stop refuses the run anyway, so only another import could even the count out.

**Cost.** A run that comes over ten minutes after a kill, and after a failover, doubts even if nothing was swept.

## Test

The tester's script needs 0.3.0's program, which CI lacks. It failed before the fix, and passes.
