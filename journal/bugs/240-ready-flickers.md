# B240: a backup that is catching up says that it is ready, and then refuses reads (open)

**Found by** a tester, with `promise_check.py` (seed 804, `serving`, after `failover_with_a_backlog`), and then staged.

**How it shows.** A backup is restarted under load, and takes over 2 s to catch up. `/ready` says 200, and within 0.1 s reads get `-MASTERDOWN` for about 0.1 s. No answer is wrong, but that breaks P42.

**Cause.** `/ready` is `may_read`, which holds as soon as the lag is under 1.95 s. The lag falls in steps, one for each position that the primary has vouched for, and rises between them. So it crosses the limit more than once.

**Why it is open.** No fix was tried. A backup could begin to serve only once it is fresh within about 1 s, or has been under the limit for a few seconds.
That changes when every backup starts to serve, above all behind a slow link, and there was no time to run the timed tests against it.

**Test.** `ready_flickers.py`, which is expected to fail.
