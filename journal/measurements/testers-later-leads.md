# Leads that the testers of `2db40dcb` and its fixes had no time for

Each was seen once or twice, or only read in the code. The testers were models, and the lists are as they gave them. Some in the first three have since been mended: see [the bugs](../bugs) from B626 on. [Earlier leads](testers-leads.md) are apart.

## The core and its promises

- High rates were not reached: four cores gave about 18,000 writing and 10,000 reading transactions a second, faults included.
- Not staged: a rollback while the witness is being rebuilt. Not recorded: WATCH, streams, blocking pops, publish and subscribe, SCAN, damage, a restored etcd.
- By reading: `Witnesses::any` counts the primary's own pause, so after one of 0.5 s writes commit unwitnessed until a healthy etcd answers.
- By reading: the watermark that is sent again after a restore of etcd (`on_config_restored`) is not retried if it fails on an idle cluster.
- By reading: `Litter` counts for each process, and only watermarks. Nodes that restart before their thousandth never compact.
- By reading: `risk_among` counts a backup with no store as a zone that could go on, so `Zones:` may be silent during rebuilds.
- Seen once: with the primary cut off and one backup's reads taking 300 ms, writes had repeated gaps of 2 to 4 s.

## Clients, rights and TLS

- ioredis 5 with the manual's settings had gaps of 8 and 13 s around a freeze and a cut of 3 s each (once; busy cores).
- By reading: a reload checks only the leaf's dates, so `--tls=clients` takes an expired intermediate. A chain with a long-expired extra certificate may turn off the reload's check of host and authority.
- By reading: after `UncertainWrite` from a session's own method, such as `incr`, the caller has no block to `execute` again. True, and no wrong answer: the client's manual now says to use a block for such a write.
- Only read, not run: B546, B547, B549, B559, B571, B576, and the half-closed cases of B566 and B574. Of B550, only its entry.
- Not tried: etcd's TLS, redis-rs with TLS or through the cluster port and HAProxy, 50,000 connections (the limit was 20,000 files).

## The operator's tools

- A load that fails over new -> 0.3.0 -> new exits with 1, "the import was paused for too long", though the copy is exact (seen once).
- A load that was paused for ten minutes says "the cluster has taken no writes for 300s".
- Redis sends replicas nothing for a `BITFIELD … OVERFLOW FAIL` that only grows a string, so a follow differs as a Redis replica does. A few consumers were missing too; probably likewise, not confirmed.
- A library with a NUL byte makes Valkey 9.1 refuse an export.
- Not tried: real systemd, the .deb, HAProxy, alerts, containers; `trust` with really wrong data; the runbooks for clocks, names and two histories; 0.3.0 on a checkpoint known to have `deleted_through`. B453, B552 to B554, B562 to B565, B568, B569 and B573 were mostly only read.

## The fixes to elections and recovery

- A node with committed writes that is about to dissent installs a forked leader's checkpoint at position 0 (KeepLog), so only its log and seen.json still show them. Try it within a second of the writes.
- From the code only: a node that is ahead counts as just one unheard domain, so it stops nothing if the other participant's disk went back with etcd.
- From the code only: `--keep` has no epoch id, so a longer log of another history with the same epoch number passes `is_as_good_as`.
- Not run: B607 and B608 (read only, no hole seen), and clones (B581, B590).

## The fixes to requests

- B593, B596 and B611 were only read. A real 0.3 cursor across an upgrade was not tried.
- 100 clients' scripts on one key: 421 ended in 10 s, for 579 before (one run each; B578's stated cost). Blocks that write and call KEYS: 15 for 28.
- A closing connection whose client does not read could keep a seat. It now leaves it. That has no test: it needs a full socket, a seat and 5 s without a commit together, and was never seen.
- Runs that end for want of a seat are not counted, so one request may use more than `--max-cpu-ms`. No bug: limits.md names that exception.
- Deaf waiters now take jobs. One that is then evicted loses its job, where it used to step aside. No bug: limits.md says that an eviction can lose unread replies, as an output limit does in Redis, and stepping aside was B609.
- The kernel has no netem, so nothing was tried with a real round trip.

## The fixes to lost files and archives

- `rm -rf` of a running node's folder can lose the race ("Directory not empty"), and the node then goes on. Seen once.
- From reading: a manifest or note that is replaced by an older one of the same size goes unnoticed.
- From reading: a follower whose only refusals come from addresses in `former` never gives up.
- From reading: in an emptied folder, the pool's copy may take the freed reserve before the log's copy does. No restart follows any more, and the old pool's room then comes free.
- From reading: a node that fails for another reason, such as `EIO`, ends without the checkpoint past a truncated segment, and with a pool that has no room to be copied. So does one whose log is cut while `log/` is missing.
- No bug: a stop just after only `.run` files were deleted. It calls `look_after` itself, as `files_are_put_back.py manifest stop` shows.
- Not tried: B622, B623, B625, and damage to `backup.json`.

## The fixes to import

- A killed load of a server into 0.3.0 nodes exits with 1 on its rerun if the source has deleted keys, and names them. `2db40dcb` does the same.
- Following Valkey, XINFO GROUPS counted fewer consumers than the master. Probably Valkey does not replicate those of empty reads; not compared with a real replica. Later runs left that count out.
- Not run: B598's delayed blocks, B599's refused libraries, B636, SCRIPT KILL during B563's rehearsal, TLS.

## Later fixes

- Read but not run: "Stop if another history turns up", the intermediate certificate, the scan behind its own swap, MAX-DELAY's excuses, Python's streamed user, the copied pool.
- `standing_loss` notices the other history only while a node whose log ends exactly at `loss.kept` answers.
- On a full disk, an XREADGROUP waiter whose group or stream is deleted gets TRYAGAIN, not the error for that (seen on both builds).
- `status`'s "no backup in another zone" line does not name the new remedy, `member remove`.

## The last fixes to elections and lost files

- Read only, not run: B642 and B649 (full disks), and real rollbacks of etcd (B644, B645, B647).
- From reading: a primary that pauses again and again resets its witnesses' trail each time, so two nodes without etcd may keep waiting.

## The last testers of the core, the clients and import

None of these has been repeated with a control.

- Restarts for a missing file name count as damage, so the fourth in an hour ends the node. Seen once.
- By reading, restarts in place for `Recovered`, `WentBack`, `StoreIsBack` or `LogIsBack` neither put files back nor pass a hole in the log.
- By reading, runs beyond an eighth of the limit on open files are not held open, and cannot be put back.
- By reading, a `member remove` of a zone's last member that fails between its two swaps leaves zones out of force.
- A check that meets a pool whose name is missing marks its runs as damaged, so they are rewritten needlessly.
- With default settings, the cluster clients of ioredis and node-redis hang while the primary is frozen. redis-py's, with a cache, once failed for the 15 s that a killed primary was down.
- ioredis 5 through Sentinel once had a gap of 13 s over a 6 s block of the primary's client port.
- By reading, a slow subscriber that unsubscribes and subscribes again may get old messages, and then a gap.
- By reading, a client that sends something every half second never has its overload timer reset, so a later overload may refuse its write at once.
- By reading, the Python package sends `XINFO`, `OBJECT` and `MEMORY` to the primary under `ONCE`, and its `Changes` needs a `socket_timeout` above 0.5 s.
- A plain import from a lagging replica is true to that server, and lacks its master's last writes. Only a cut-over asks the master.
- Redis 8.8 clamps a followed `ENTRIESREAD` that is above `entries-added`, and the copy does not. A follow does not name `BITFIELD … SAT SET` near -2^63, which is a documented difference.
- On Redis 6, a user without `INFO` gets its cut-over offset from `PSYNC`, which may join an older save, as in B690. No Redis 6 was tried.
- By reading, B683's check counts a segment's uncommitted tail, which could hide the deletion of a shorter next segment. It did: [B728](../bugs/728-uncommitted-tail-hides-missing-segment.md).
- After `SCRIPT FLUSH` in a cluster mixed with 0.3.0, nodes may still have the script. A library that only this release compiles (B299, B300) fails on 0.3.0.
- Valkey 9.1.0 cannot load an export whose library has a NUL byte, or calls `redis.log` as it loads.
- Just after a restart, `backup` and `export` once said `n1 did not answer: : invalid socket address`.
- By reading, 0.3.0 ignores a checkpoint's `deleted_through`, so a roll-back on a completely full disk is untested. That no longer matters: a roll-back goes to the release before, which now is the one that brought the field, and reads it at each start.

## The last fixes to deleted files, full disks and recovery

- Seen once, before those fixes too: in zones a, a, b, b, the current backup of b dies, the primary's log is truncated, and the stale one of b returns. No primary serves. It was not run without the truncation.
- By reading, a stop exits with 0 if the whole folder was deleted just before it. It did: [B718](../bugs/718-stop-hides-truncated-log.md).
- By reading, `put_back` waits for the writer's lock on the thread that makes room, while the writer may be waiting for room.
- By reading, a backup whose replay has to read a hole in its log still restarts. Since [B712](../bugs/712-truncated-uncommitted-log.md) that takes a long lag, and it saves its store first.
- By reading, `having_received` grows while the maintenance thread is held up, so a backup with room could pause.
- With its limit on open files forced down to 3, a node aborts at SIGTERM.
- By reading, `recover` forgets a new member if the copy of the node that refused the old value lags its `seen.json` (B698).
