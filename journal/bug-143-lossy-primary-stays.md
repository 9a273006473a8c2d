# B143 (open): a primary that loses many packets keeps its role

**Found by** a tester of the core, and repeated by an attack on the fix for B112.

**How it shows.** `lossy_primary_stays.py`: a quarter of the primary's packets to its peers are lost. It stays, and the three sound backups refuse 2 to 13% of their reads as stale, against none without the loss. It is a matter of chance, and did not show in one run of eight.
In other runs single backups refused 5% at a loss of 10%, 15% at 20%, and up to half at 25%. Writes went on, with gaps of up to 2 s. No answer was wrong. `status` names no trouble.

**Cause,** by reading. TCP backs off on each connection by itself, so now one backup's reports or log stand still for seconds, and now another's. One backup is enough for the lease and for commit.
A leader gives way only if it has no lease and no quick link (`nearer_node` in `progress.rs`), or if all its followers starve at once. One stall counts for only 0.5 s towards a slow link.
With 20% lost in both directions the role did move.

**Not mended, and no fix was tried.** Counting long stalls in full, or giving way with a lease, would move the role on a busy machine too, where stalls look the same.
A fix needs a measure that tells the two apart, such as the kernel's count of retransmissions, and a model of TCP's backoff in the simulator. Until then, order a `switchover`.
