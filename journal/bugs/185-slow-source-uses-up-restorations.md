# B185: a slow source used up a node's restorations

**Found by** a tester, in an attack on the fix for [B157](157-hung-node-holds-up-search.md), which caused it.

**How it showed.** A log had 20 holes, and the node with the records took 3.2 s to read each. The searcher started again for every batch. The seventeenth time it exited, and blamed its disk. No write was lost.

**Cause.** After 3 s of silence a search restored what it had, however slow the answers had been until then.

**Fix.** The silence must also be twice as long as the round had taken until its last answer (`Round::gather` in `cluster/src/restoring.rs`).
Waiting for any node that has sent a batch was dropped: one that hangs afterwards would bring back B157.

**Test.** `slow_sender_uses_up_restorations.py` has four holes, and counts the starts. The tester's 20 holes take one restoration.

**Cost.** Beside a node that hangs, a search may take three times as long as its answers did.

**Attack.** Twelve holes with slow and quick reads in turn took two restorations.
