# Leads that the testers of 0.3.0 and its fixes had no time for

None has a script or a number. Each was seen once or twice, or only read in the code, on a build from before the last fixes. The testers were models.
The lists are as the testers gave them. [The last section](#what-became-of-them) says which have been settled.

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

## The promises, on 3e800ce6

- A single FLUSHALL or FLUSHDB can abort a watcher of a key that was absent throughout (17 times in the comparison). Probably `is_home_taken`, after an earlier SWAPDB. It is safe, but compatibility.md says "twice".
- Errors such as NOGROUP replace the bytes of a key that is not UTF-8.
- When one record fills several keys, BLMOVE chains and pops of several keys are served in another order than in Redis.
- With MAX-DELAY 200, 9,000 reads pipelined behind `BLPOP q 0.6` get TRYAGAIN, though the client asked for that wait.
- With members removed and added again and etcd restored, nodes halted with "another process has started under this node's name", though none had.
- By reading: a refused WATCH is forgiven by a WATCH of the same name in another database; a full disk or overload may fail all of a queue's waiters as a lapse does; while a script reserves every key no expiry is swept, so caches keep expired keys.
- Not reached: high rates, slow links, disk faults, TLS and users, wrong clocks.

## Commands and the Python package, on 3e800ce6

- `Runner::run` clears `held_back.lock` at `MustWrite`, so a quick `EVAL` or `FCALL` that meets a locked key should poll each ms and never earn a thread. It did not starve behind 8 slow writers.
- The package lets `CLIENT KILL`, `UNBLOCK`, `GETREDIR` and `TRACKINGINFO` through as harmless, but each fails with "not allowed inside a transaction".
- From reading: one node's `AuthenticationError` (a failed reload of its users) is not passed over by the package.
- A time to live that a slow script sets at its end counts from the script's start: a lock of 500 ms was gone at the reply.
- Seen once or twice, and not followed up: `SORT set LIMIT 1 -1` gave an empty list for Redis's error about scores; geo searches of a huge radius find members that Redis misses; `entries-read` differs when it overflows; twice, a stream's `XINFO GROUPS` or entries differed after a `RESTORE` from Redis (one had counters near 2^63; my output was cut, so the cause is unknown).
- Not reached: redis-rs, the Node libraries' Sentinel modes, TLS across failovers, HAProxy reloads, and rights on the HTTP port.

## Archives and storage, on 3e800ce6

- Emptying a running node's folder leaves a lone `reserve`, and the node then refuses that folder as not its own (seen once, on 3 nodes).
- By the code: damage in archived log from before the copy blocks all later log; with state.json damaged, check-backup names no position; backup.json's `true_time` and `cluster` have no checksum.
- By the code: a deleted `manifest` or `*.run` on an idle node is not put back at a clean stop. `wait_until_mended` in a backup has no time limit.
- By the code: a follower never forgets an address, so one reused by another cluster turns an outage of 20 s into an exit.
- Not tried: rot below the page cache on loop devices, the scrub by itself, etcd, TLS, real systemd, archives of 0.2.

## The witness

- Speed on a real disk, one noisy run each, 3e800ce6 -> new, writes a second: 3 nodes 101k -> 75k; 2 nodes with etcd 120k -> 73k (one client 1,263 -> 488); 2 nodes with a folder, one client 1,329 -> 283. A healthy cluster of three under load wrote to etcd 6 to 30 times a second.
- A BLPOP that is served just after the cut gets its -UNCERTAIN at 6.0 s (once; it may be the writes' own limit).
- The NoWitness trouble flaps, so AbreastTrouble (`for: 2m`) may never fire.
- An etcd that withholds `status` has no guard against filling (read, not run).
- While `lacks_witness`, the sync set may drop the only witness of EARLIER writes (read, not run).
- Not tried: an etcd user without the prefix, TLS, a witness that is being rebuilt, a change of zones.
- Stale text: deploying.md:38 ("about once a second"), README's B84, P60, glossary's "watermark".

## Import's owners of keys

- The new importer does not resume a killed file on a 0.3.0 primary (seen; not compared with 3e800ce6).
- A source's FLUSHALL resets the lane's count of failed blocks, so a resumed run may forget a refused library.
- CLAIM AGAIN forgets a client's SWAPDB, so leftovers in the other database may stay the import's.
- IMPORT_LIBRARIES entries seem to stay for good after a follower's cut-over.
- Other transient errors at EXEC in `read_lanes` (see full_disk_ends_import).
- Not tried: Redis 6, TLS, and archives taken during an import.

## Later fixes to time and connections

- Past 2 s of a stopped log, SCAN and RANDOMKEY on the primary each once got MASTERDOWN, not TRYAGAIN. A script of 6 s took 27 s, of a CPU limit of 30.
- B502: two nodes, all walls an hour back, the lone node stalls for 4 s, and its peer returns with its wall further back: a lock gains 4 s (before: 0). One run, and outside the promise.
- Python, by reading: a Cluster that has met only 0.3.0 nodes pins the id of the first new node, even a foreign one of the same name.
- CONFIG GET notify-keyspace-events answers "" while a node loads (as before).
- By reading: a pop paused for the disk has no check for a closed client; a request paused for output keeps its waiting seat.

## Later fixes to disks and copies

- Right after a difference is installed, the backup, still short until it merges, asks for a second one. It shows as rebuilding, and verify exits 1 (seen once).
- Truncating the open segment on all nodes (`copytruncate`): verify passes, writes go on, and a restart needs accept-loss (seen once).
- A write of 50 MB with others grew a backup's reserve to 360 MiB (104 before).
- Not tried: B222's own scene, B284, B374, B527, B530, B532, large writes on full disks, zones, etcd; a difference or copy from an incomplete primary; a direct replay on a full disk.

## The latest value, and data that cannot be checked

- `adopt` calls `note_config_was_latest(watch.entered)` for configs that a frozen node reads from its socket buffers. That would make it "in touch" if a reply from etcd is handled first. 6 tries did not show it.
- `has_gone_back` misses a read with the same version and a lower epoch: nobody serves, and there is no Trouble line (seen 4 times).
- Seen once each: a frozen 0.3.0 node vouches for an old value; a snapshot from before the first election is believed.
- Not tried: btrfs, XFS, ZFS, NFS; copy-up by `chown` on an overlay; change feeds and followers after a loss of "nothing"; trails under heavy load.

## What became of them

Others are settled [beside the witness's tests](weakenings-beside-the-witness.md#leads), in [the leads about import](leads-of-import.md), [the leads of time and scripts](leads-of-time-and-scripts.md) and [of disks and memory](leads-of-disks-and-memory.md).

| lead | outcome |
| --- | --- |
| plain `XREAD` gets `UNBLOCKED`; other holds pop for a closed client | B498; B537 |
| a name that is not UTF-8 stops `abreast.Changes` | B499 |
| `status` advises a restart; a killed `up` leaves nodes; an unseen `accept-loss` | B500; B501; B503 |
| a library with 199 locals; `EINTR` in an import | B540; B541 |
| `is_close` flickers; a nominee that is never close; a lag that rises | B542; B543; B544 |
| `trust` is missing from the runbook for two histories | The step is added. It was not run again. |
| `member add` takes another's address, or port 0; `max-clients = 0` | Refused since the fixes of addresses and options, by reading. |
| `closing::spawn` has no limit around `tls.resume` | No bug, by reading: it runs beside the wait for delivery, which ends. |
| a restart in place forgets names; `CHANGES` makes nodes keep 1 GiB | No bug: the manual says both. |
| a remembered position overrides `--after` | No bug, by reading: it can only refuse, and says to ask again. |
| `abreast rebuild` sets `abreast_diverged` | Left. The command declares that data wrong, and the node serves no reads meanwhile. |
| `UNBLOCKED` on the cluster port | Left. A step-down gives the same, and the next connection is redirected. |
