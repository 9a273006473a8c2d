# B240: a backup that is catching up says that it is ready, and then refuses reads

**Found by** a tester, with `promise_check.py` (seed 804, `serving`, after `failover_with_a_backlog`), and then staged.

**How it shows.** A backup is restarted under load, and takes over 2 s to catch up. `/ready` says 200, and within 0.1 s reads get `-MASTERDOWN` for about 0.1 s. No answer is wrong, but that breaks P42.

**Cause.** `/ready` is `may_read`, which holds as soon as the lag is under 1.95 s. The lag falls in steps, one for each position that the primary has vouched for, and rises between them. So it crosses the limit more than once.

**Fix.** After a start, a backup begins to serve only once its lag is under 1 s, or has stayed under 2 s for 2 s. The second clause is for one behind a slow link, which may never get under 1 s.
A backup that has served and then falls behind gets no such margin, since that would only make it refuse more reads.

**Tests.** `ready_flickers.py`, and `a_backup_behind_a_slow_link_begins_to_serve_…` in the simulator.
