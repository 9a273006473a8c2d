# Leads that the testers of 0.3.0 and its fixes had no time for

None has a script or a number. Each was seen once or twice, or only read in the code, on a build from before the last fixes. The testers were models.

## The core, on 0.3.0

- If two of three backups are in a distant, lossy or stuck zone, they are the median: writes had gaps of 1.3 to 2 s, though a near backup in another zone was healthy.
- With cuts among the backups and delayed links, relayed backups refused most reads for about 10 s, in 2 of 7 tries. Distant backups also fell far behind at 10 MB/s with no relay, so it may be TCP or my delay on busy cores.
- A backup over 6.4 s behind (`MAX_EXPECTED` in fresh.rs) shows a lag that rises each second, even while it catches up.
- A switchover stops writes for about nine round trips: 0.8 s at 80 ms, 1.4 s at 150 ms, and 2.6 s at 300 ms, when backups refuse reads too.
- If a zone's disks all freeze, the role seems to go first to the frozen neighbour: two elections, and 7 s without writes.
- From reading: a full backup goes on leaving the log to a stalled one (`can_others_save_writes`), and `allowance` counts a stalled backup's room.

## Clients, on 0.3.0

- The manual offers the cluster port to any cluster client, but several do not follow a failover. These look like the libraries' own faults; I did not compare with a Redis Cluster.
  - redis-rs's blocking client stays with a killed primary (it renews its map only after `MOVED`), and backs off for long on a cut-off one.
  - redis-rs's async client stays with a frozen primary.
  - node-redis's stays with a cut-off primary's `CLUSTERDOWN`, and with `socketTimeout` ends for good ("The client is closed").
  - ioredis 5's, with `scaleReads: "master"`, gave one stale read in a run with a freeze, a kill and switchovers. Probably it fell back to a replica. Not repeated.
- `ONCE` and `CHANGES` cannot be sent through redis-py's cluster client without naming a node, and `AT` with integer arguments raises there. `CONFIG SET notify-keyspace-events` to all its nodes raises too.
- An `XADD` of 8 million three-byte words (32 MB) gets "too much data" with `--memory 64MiB`; Q8 promises nine million elements.
- By reading: `XAUTOCLAIM` and `XCLAIM … JUSTID` load the body of every entry that they look at (Q40). `MAXLEN ~ n LIMIT 50` never trims full chunks of 100.
- By reading: one name that is not UTF-8 stops `abreast.Changes` with `decode_responses` for good.
- By reading: `closing::spawn` has no time limit around `tls.resume`. The linger's reset should also break Q9 for evicted clients.
- Not reached: BullMQ, Sidekiq, Dramatiq and Huey under a cut; busy Celery and RQ workers that meet `NOREPLICAS`, `TRYAGAIN` or `UNCERTAIN`; redis.asyncio; redis-rs's async Sentinel client; rotating passwords or certificates during a failover.

## The operator's tools, on 0.3.0

- If the abandoned history has ever run `trust`, the named nodes are in doubt, and the recipe's `accept-loss` "did not finish" (3 runs). `trust` and a second `accept-loss` mended it (2 of 2), and `status` advises `trust`; the runbook does not.
- By reading: an `accept-loss --yes` on a lone node stays armed with no time limit, cannot be withdrawn, and is not shown. That includes "A member is still opening its data", which the runbook says ends without effect.
- By reading: a node that restarts in place (damage, `recover`) forgets its name answers.
- By reading: another cluster's node with another secret, at a dead member's address, blocks `accept-loss`.
- By reading: a read-only user's `CHANGES` makes every node keep 1 GiB of log for good.
- `member add` takes another member's address, `f=:0`, and 76 members. `init` refuses a repeated address.
- In the races of remove and add, nodes exited with "another process has started under this node's name", though none had.

## The fixes to transactions and scripts

- Two nodes 0.09 s apart: after XCLAIM IDLE 5000 the entry is idle for 4,926 ms, so XAUTOCLAIM 5000 misses it (0.3.0: 5,000). It errs on the safe side; IDLE could count from the earlier time.
- B386's full hash makes 10,000 appends to a 400 KB Lua string take 3.2 s for 0.3.0's 0.1 s. Redis takes 3.0 s. Worth an upgrade note, as is the order of pairs() for long keys.
- By reading: a 0.3.0 primary that evicts a script leaves its age field, so after a later load it is dropped first; and its SCRIPT FLUSH puts the generation back to 0.
- By reading: a library in a newly accepted spelling will not run on 0.3.0 nodes. A reset-clock that does nothing still logs a record.
- cmsgpack.unpack from 2^63 still differs from Redis.
- Not run: full disks (B284, B373, B374), ONCE's ten-minute forgetting (B289), B293's bounds, the cluster port (B285), read-only users (B281), B282, B286, B297, B343, B346 to B348, B388. Those fixes were only read.

## Their later fixes

- A user who may not PING never renews the patience of a blocking pop.
- A large pool's rewrite may outlast the watchdog for stuck disks.
- SCAN's marks can collide once over 240 flushed spaces await deletion.

## The fixes to disks and archives

- B277 with TLS still says "cannot reach … Connection reset" (security.md documents the silent close).
- A secret file with a short third part, such as `# note`, ran on 0.3.0 and now stops the node's start.
- `take_up_note` writes at the first start after an upgrade, and would wait if the reserve is used up too.
- `check-backup` of a cached archive is 3 to 6 times slower, with 13,600 reads for 119 MiB. Measure it on a network disk.
- `backup.json`'s `cluster` and `true_time` seem to be checked by nothing. `restore` prints the log's time, not the true time.
- Not tried: restore to a time across `reset-clock`; hidden rot on a nearly full disk.

## The fixes to failover

- B351 remains while the primary's only zone-mate runs 0.3.0 (one run).
- With an MTU hole between two zones, the role goes round every 4 s. 0.3.0 does the same.
- `member remove` of a dead last member of the second zone says "there is no primary", as on 0.3.0, though zones.md names removal as a way back to one zone.
- Read only: an explicit `--after N` is overridden by a higher remembered position; `ask` stays with a nominee that is ready but never close; a removed or superseded node that cannot reach etcd no longer halts.

## The fixes to zones and pacing

- Beyond a round trip of 50 ms, FAR_BEHIND (1 s) fires before the new patience in routes.rs, so a cut hub seems never to be shunned or logged (0 log lines, against 10 on 0.3.0). No refusal was seen.
- `Trail::is_close` flickers for a backup that is a steady 0.5 to 1 s behind, so the `Zones:` line and `member remove` may too (by reading).
- With a zone for each rack, nothing is relayed any more. Not tried with a thin uplink.
- Zones a, a, a, b, c with b and c 0.3 s away: distance alone gives the standby pressure ("Holding writes back … replay is behind"), at little cost. Started with b and c 0.5 to 0.9 s away, a1 took no write in 25 s, on 0.3.0 too; I did not check whether another node was primary.
- The same zones with the delay raised to 0.5 or 0.8 s after the start: a1 answered UNCERTAIN and NOREPLICAS on both builds, and my writers did not reconnect. So standby pacing at that distance is untested.

## The redesign of import

- A client's SET rate falls by 21 to 37% while a hold is in force (4 pairs; 6% in one on 0.3.0; busy machine), also after the importer is killed.
- A library with 199 locals that uses `server` is exported with exit 0, and no server starts on the file.
- A followed RENAME of a 70 MB hash stops the import (the 64 MiB limit).
- Some groups' `lag` differs from Redis 8's and Valkey's with equal counters (7 for 1); it matches 7.0's.
- One followed `SORT … BY s* … STORE` from Redis 8 failed here with "scores can't be converted" (named, exit 1; cause not found).
- HyperLogLogs' cached counts differ, as documented.
- By the code only: a follow begun by 0.3.0 has no note of its libraries; take_over reads the notes before it shuts out the old run.
- Not tried: Redis 6, real Redis Cluster shards, a killed import from 0.2, holds that lapse after the full ten minutes, paused or cut-off nodes.

## Import's later fixes

- `FLUSHDB bad` (a syntax error) and `SWAPDB 0 0` mark the database as flushed.
- With notifications on, one script with KEYS, SCAN and RANDOMKEY ended the watch.
- A left-out command was twice reported only as "at least 1 more writes", with no failover. Perhaps SIGTERM interrupts the lane's read. 0 of 10 on a direct try.
- SIGSTOP and SIGCONT failed one key-by-key read on 0.3.0 with EINTR.
- By the code only: a follower stopped by SIGTERM cannot resume after any other import; with a 0.3.0 primary, a killed load is Reach::All, so --replace names the cluster's own keys.
- Not tried: holds that lapse after ten minutes, full disks, cut-off nodes, resharding during a follow, Redis 6.

## The fixes to waiters

- A plain XREAD or XREADGROUP with no BLOCK, sent in a lapse that lasts, now gets UNBLOCKED and a closed connection. 0.3.0 gave MASTERDOWN or NOREPLICAS and kept it (seen once).
- On the cluster port a cut-off primary's UNBLOCKED is not turned into MOVED or CLUSTERDOWN, as MASTERDOWN was (read). This redis-py copes; other cluster clients were not tried.
- SUBSCRIBE then UNSUBSCRIBE on a backup takes 52 ms, against 0.07 ms in 0.3.0. It is documented, but later requests on that connection wait too.
- Other holds before a pop's first attempt (overload, memory) may also pop for a closed client (read).
- 8,000 overdue waiters in a lapse poll every 5 ms: 0.96 s of CPU in 1.5 s, against 0.28 s. No harm was seen.

## Fixes that are partial

Their own entries say how: B257, B284, B293, B374, B428, B430, B477 and B481. B271 and B330 are named by the tool, which exits with 1, since no exact copy is possible.

## What has had no second check

- No tester ran the last fixes: B461 to B481, B495 and B496. Of the earlier ones, B340, B341, B373, B374, B414 and B444 are among those that testers only read, or did not reach.
- The new Rust tests of disks, archives and failover were not seen to fail without their fixes. Their scripts were.
- Of [the review of edited tests](edited-tests-since-0.3.0.md), B267's script and the list of promises have been corrected, and nobody has checked that. Its other points stand.
