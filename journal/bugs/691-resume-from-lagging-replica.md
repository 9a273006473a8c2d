# B691: a follow that was resumed from a lagging replica lost a renewed key

Found by a tester of the operator's tools.

## How it showed

While the import was stopped, the cluster swept a key that the master had renewed. The renewal reached the replica only after the import had resumed. The cut-over exited with 0.

## Cause

A resumed import doubts the commands up to the source's offset. It took the replica's own, not its master's.

## Fix

It finds the end of the writes as a cut-over does. If it cannot, it says so and doubts the whole run. To refuse was rejected, since a hidden master that takes writes is ordinary. B668's limit applies here too.

## Test

`resume_from_lagging_replica.py`, also with `hidden`. Both failed on the build before.

## Cost

With a hidden master, a run that resumes after a sweep waits for up to 20 s, and may name new keys that it need not.
