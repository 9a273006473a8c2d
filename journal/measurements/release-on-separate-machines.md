# Release 0.3.0 on separate machines

## The question, written before the run

What is the fresh rate, and how much CPU time and network does a write cost the primary, when each node has a machine and a disk of its own?

One 32-core machine cannot answer it, since four nodes and the load share its cores and its one disk. In [the last attempt](zones-on-separate-machines.md) the hosts took so much CPU time that the rate stayed unknown, and the only figure for the network is of 0.1.
The smallest cluster that can answer has five machines of 8 cores: one for each node, and one for the load.

The plan is to find the rate by short steps, and to hold it on a new store for as much of ten minutes as the disks allow. Each machine's stolen time is sampled every second. If time is left, the primary loses power once under `--once`.

The 32-core runs then left a second question of the same kind. [A rebuild under load was slow](release-0.3.0.md#a-rebuild-that-did-not-end-in-time) where sender and receiver shared a disk. Is it slow when they do not? One rebuild on the long run's store shows that.
