# Decisions

<!-- Written by scripts/index-journal.py. -->

- [A waiter's turn looks at all its keys](a-turn-for-all-keys.md)
- [Admission control](admission.md)
- [No append buffers: backups replay into the table](append-buffers.md)
- [The size of the allocator's arenas](arenas.md)
- [Checkpoints and merges beside the log](background-work.md)
- [What a backup is, and where it goes](backup.md)
- [Bitmaps and HyperLogLogs are plain strings](bits-and-hyperloglog.md)
- [A block cache of our own, or the page cache](block-cache.md)
- [Which codec for blocks](block-codec.md)
- [Blocked commands are run by the thread that writes their key](blocking-commands.md)
- [One profile, for the program and its tests](build.md)
- [A change feed that keeps no state](change-feed.md)
- [A cheaper sorted set](cheap-sorted-sets.md)
- [How cheap a lookup through the page cache can be](cheaper-lookups.md)
- [Checkpoints and garbage follow the room on the disk](checkpoints-by-room.md)
- [Slow acknowledgements while cores are idle](client-thread-balance.md)
- [Invalidations are queued at the write, and sent at its commit](client-tracking.md)
- [Large values and long histories](cliffs.md)
- [The round trip before a write with a time to live](clock-check-round-trip.md)
- [Writes are left to a backup only once it is close behind](close-backups.md)
- [The time that keys expire by](cluster-clock.md)
- [Serving Redis Cluster's clients](cluster-port.md)
- [Cache misses in background work](cold-caches.md)
- [How a collection is stored](collections.md)
- [Noticing a restored coordinator, and recovering its value](coordinator-recovery.md)
- [Noticing a folder that was put back from a copy](copied-folders.md)
- [Compaction leaves alone the runs that a transfer has sent](copies-and-compaction.md)
- [What a miss costs, and which engine stays](cost-of-a-miss.md)
- [A disk that tests can crash](crash-tests.md)
- [Current reads ask the primary with the ping that already exists](current-reads.md)
- [One type says whether a node has lost data](custody.md)
- [Sixteen databases: stored keys, the catalog and counts](databases.md)
- [What a deadline costs: renewed keys keep their entries](deadline-costs.md)
- [The log on disk](disk-log.md)
- [A reserve that is really held](disk-reserve.md)
- [Large merges are divided among threads](divided-merges.md)
- [Only the driver takes the driver's lock](driver-lock.md)
- [Driving replication](driver.md)
- [Which engine under the memory layer](engine-bake-off.md)
- [Testing the engine](engine-tests.md)
- [RocksDB, once the data outgrows memory](engine.md)
- [Telling this cluster's history from any other](epoch-ids.md)
- [What a node assumes of its etcd](etcd-defaults.md)
- [Timing every family of commands beside Redis](every-family.md)
- [Finding expired keys, and listing keys after deletions](expiry.md)
- [One pool of extents, and no deleted files](extent-pool.md)
- [What a failover costs under load](failover-under-load.md)
- [Who is primary](failover.md)
- [One rule for clients' memory](fair-shares.md)
- [One fault model, and five rules that meet it](fault-model.md)
- [Fewer bytes on disk](fewer-bytes.md)
- [The judges of a leader only advise](fitness.md)
- [A follower knows how far behind it is](follower-knows-how-far-it-is.md)
- [The format level travels in the log's marks](format-level-in-the-log.md)
- [The fuzzer, and a limit on a request's CPU time](fuzzer.md)
- [How compaction knows where the garbage is](garbage-estimate.md)
- [Geo searches use their own cover, and LCS keeps one bit for each cell](geo-and-lcs.md)
- [A round's misses are looked up together](group-lookups.md)
- [The command table and the handlers' interface](handlers-interface.md)
- [Evicting by learned hit density](hit-density.md)
- [Waiting for a hot key's lock](hot-locks.md)
- [A hot partition was never merged](hot-partition-starved.md)
- [Import and export](import-and-export.md)
- [An import goes on only on proof](import-goes-on-only-on-proof.md)
- [The primary knows whose each key is](import-owners.md)
- [Nothing holds an invalidation up but its own position](invalidations-in-time.md)
- [One I/O governor](io-governor.md)
- [The keyed hash](keyed-hash.md)
- [Notifications come from an observing view and a table of rules](keyspace-notifications.md)
- [A leader that does not serve is replaced, whatever the cause](lapsed-leaders.md)
- [Reads while a lease has lapsed](lapsed-lease.md)
- [Large writes among hot keys](large-writes-among-hot-keys.md)
- [What was simplified for 0.3, and what was left](last-tidying.md)
- [Showing that the coordinator's value is the latest](latest-value.md)
- [The load generator](load-generator.md)
- [Headers without locks, and prefetches in bursts](lock-free-headers.md)
- [Restoring to any position](log-archive.md)
- [Checks that locate damage in the log](log-checks.md)
- [Headers end to end, and a tree that can be prefetched](log-structured-headers.md)
- [Long keys](long-keys.md)
- [An LSM tree of our own, or RocksDB](lsm-engine.md)
- [The main job and its target](main-job.md)
- [One memory budget for requests, write sets and replies](memory-budget.md)
- [How objects lie in memory](memory-layer.md)
- [Merges in stages, and less work for a lone header](merge-in-stages.md)
- [Fewer misses, on data ten times the memory](misses.md)
- [Watching a node without slowing it](monitor.md)
- [Host names must not stop a failover](name-lookups.md)
- [A workload with an old store](old-store-workload.md)
- [ONCE: writes that are safe to send again](once.md)
- [One cheap path for requests](one-cheap-path.md)
- [One guard of files](one-guard-of-files.md)
- [One handover, decided by the state machine](one-handover.md)
- [One miss path](one-miss-path.md)
- [The field in January 2027, and where Abreast should go next](one-primary-or-shards.md)
- [One rule for whatever stores or compares a time](one-rule-for-time.md)
- [One snapshot of the store's state, and one verdict](one-verdict.md)
- [Designing out the open bugs](open-bugs-by-design.md)
- [Checking histories from outside](outside-check.md)
- [Packaging](packaging.md)
- [Profile-guided optimization](pgo.md)
- [Plan, then run: the path from the input to the sequencer](plan-then-run.md)
- [Positions jump ahead after a restore or an accepted loss](positions-never-repeat.md)
- [An import exits with 0 only on proof that it has the last write](proof-of-the-last-write.md)
- [Messages through the log, a cursor and a mailbox](pubsub.md)
- [NH and AES for the digest of changes](quick-digests.md)
- [A CI that is strict, and runs many tests at once](quick-strict-ci.md)
- [Readers stay among the voices, and a standby region must be heard](readers.md)
- [The rate of a rebuild](rebuild-rate.md)
- [A record for each key, and text by words](records-and-words.md)
- [Reloading users and certificates](reloading.md)
- [RENAME of a huge key](rename.md)
- [One analyser caps replay](replay-analyser.md)
- [Replay is paced by the memory that is left](replay-paced-by-memory.md)
- [Snapshots pause replay](replay-snapshots.md)
- [A viral album makes one chain](replay-viral.md)
- [The shape of the replication protocol](replication.md)
- [The path of a request](request-path.md)
- [The structure of a request, before the work on its speed](request-structure.md)
- [Resident memory](resident-memory.md)
- [Parsing requests](resp-parser.md)
- [One format level, raised by the operator](rolling-upgrades.md)
- [Rebuilds that end, and disks that fill](room.md)
- [Serving connections in rounds](rounds.md)
- [Scheduling: reserved cores and priorities](scheduling.md)
- [Scripts and libraries are read as data](scripts-as-data.md)
- [Lua scripts and functions](scripts.md)
- [Comparing the whole state, and what to do when it differs](scrub.md)
- [When to seal, and on which threads](sealing.md)
- [Caching on the second miss](second-miss.md)
- [Passwords, peers and TLS without taxing the main job](security.md)
- [Sentinel's answers between two primaries](sentinel-failover.md)
- [Shipping: fewer bytes, and fewer copies](shipping.md)
- [A short queue at the disk](short-disk-queue.md)
- [A backup on a disk that is short of operations](slow-disk.md)
- [A primary on a slow disk](slow-primary.md)
- [Each thread counts for itself, and reads the clock once a request](statistics.md)
- [Steady clocks: three rules for the cluster's time](steady-clocks.md)
- [Where the objects live](storage.md)
- [Each backup is waited for out of a credit](straggler-credit.md)
- [How a stream is stored](streams.md)
- [Two fault tests that had been eased](strict-tests.md)
- [Structure, and readiness for the coming work](structure.md)
- [Which switches are off by default](switches.md)
- [Templates for keys, ids and counters](templates.md)
- [Tests that failed now and then](tests-that-raced.md)
- [Bug scripts that see a crash, and cannot miss their fault](tests-that-see-crashes.md)
- [Each text is coded once, on the primary](texts-coded-once.md)
- [Three workers at one claim](three-workers-at-one-claim.md)
- [The receiver of a copy checks it against the operator's verdict](verdicts.md)
- [A request is judged by what it does](what-a-request-does.md)
- [Whoever has a backlog gives way](who-gives-way.md)
- [A third record before each acknowledgement](witness.md)
- [The primary's write path](write-path.md)
- [Surviving the loss of a zone](zones.md)
