# The journal

Why things are as they are: decisions with the options that lost, measurements, and every numbered bug.
The README and docs/ say what holds now. An entry here is of its time.

## Decisions, measurements and checks

- [Admission control](decisions/admission.md)
- [The size of the allocator's arenas](decisions/arenas.md)
- [Checkpoints and merges beside the log](decisions/background-work.md)
- [What a backup is, and where it goes](decisions/backup.md)
- [The baseline](measurements/baseline.md)
- [A block cache of our own, or the page cache](decisions/block-cache.md)
- [Which codec for blocks](decisions/block-codec.md)
- [One profile, for the program and its tests](decisions/build.md)
- [Large values and long histories](decisions/cliffs.md)
- [The time that keys expire by](decisions/cluster-clock.md)
- [How a collection is stored](decisions/collections.md)
- [The commit path's cost and tail](measurements/commit-path.md)
- [Compaction leaves alone the runs that a transfer has sent](decisions/copies-and-compaction.md)
- [What the fixes since a240445 cost](measurements/cost-of-the-fixes.md)
- [A disk that tests can crash](decisions/crash-tests.md)
- [The log on disk](decisions/disk-log.md)
- [A reserve that is really held](decisions/disk-reserve.md)
- [Driving replication](decisions/driver.md)
- [What the outside check saw on earlier builds](measurements/earlier-checks.md)
- [Runs of earlier builds](measurements/earlier-runs.md)
- [Testing the engine](decisions/engine-tests.md)
- [RocksDB, once the data outgrows memory](decisions/engine.md)
- [Telling this cluster's history from any other](decisions/epoch-ids.md)
- [Finding expired keys, and listing keys after deletions](decisions/expiry.md)
- [One pool of extents, and no deleted files](decisions/extent-pool.md)
- [Who is primary](decisions/failover.md)
- [One rule for clients' memory](decisions/fair-shares.md)
- [Fewer bytes on disk](decisions/fewer-bytes.md)
- [What the first outside tests found](measurements/first-user.md)
- [The fuzzer, and a limit on a request's CPU time](decisions/fuzzer.md)
- [How compaction knows where the garbage is](decisions/garbage-estimate.md)
- [One I/O governor](decisions/io-governor.md)
- [The keyed hash](decisions/keyed-hash.md)
- [The leads of the review of a240445](measurements/leads.md)
- [The load generator](decisions/load-generator.md)
- [Headers end to end, and a tree that can be prefetched](decisions/log-structured-headers.md)
- [Long keys](decisions/long-keys.md)
- [An LSM tree of our own, or RocksDB](decisions/lsm-engine.md)
- [The main job and its target](decisions/main-job.md)
- [Thousands of connections](measurements/many-connections.md)
- [One memory budget for requests, write sets and replies](decisions/memory-budget.md)
- [How objects lie in memory](decisions/memory-layer.md)
- [Fewer misses, on data ten times the memory](decisions/misses.md)
- [Watching a node without slowing it](decisions/monitor.md)
- [One miss path](decisions/one-miss-path.md)
- [Checking histories from outside](decisions/outside-check.md)
- [Checks of the promises, after the fixes](measurements/promise-checks.md)
- [One analyser caps replay](decisions/replay-analyser.md)
- [Snapshots pause replay](decisions/replay-snapshots.md)
- [A viral album makes one chain](decisions/replay-viral.md)
- [The shape of the replication protocol](decisions/replication.md)
- [The path of a request](decisions/request-path.md)
- [Resident memory](decisions/resident-memory.md)
- [Parsing requests](decisions/resp-parser.md)
- [RocksDB at its best](measurements/rocksdb-tuned.md)
- [Rebuilds that end, and disks that fill](decisions/room.md)
- [Saturated disks](measurements/saturated-disks.md)
- [Scheduling: reserved cores and priorities](decisions/scheduling.md)
- [Comparing the whole state, and what to do when it differs](decisions/scrub.md)
- [Caching on the second miss](decisions/second-miss.md)
- [Passwords, peers and TLS without taxing the main job](decisions/security.md)
- [Sentinel's answers between two primaries](decisions/sentinel-failover.md)
- [Shipping: fewer bytes, and fewer copies](decisions/shipping.md)
- [What the simulator found](measurements/simulator.md)
- [A backup on a disk that is short of operations](decisions/slow-disk.md)
- [A primary on a slow disk](decisions/slow-primary.md)
- [What holds up the slowest 1% of writes](measurements/slowest-requests.md)
- [Where the objects live](decisions/storage.md)
- [Two fault tests that had been eased](decisions/strict-tests.md)
- [Tests that failed now and then](decisions/tests-that-raced.md)
- [Three workers at one claim](decisions/three-workers-at-one-claim.md)
- [The receiver of a copy checks it against the operator's verdict](decisions/verdicts.md)
- [The primary's write path](decisions/write-path.md)

## Bugs

B1 to B79 come from a review of a240445. The later ones were found while those were mended and tested. B142 turned out to be B138.

- [B1](bugs/001-unchecked-blocks.md): damage that no check read spread to every node
- [B2](bugs/002-two-old-disks.md): two old disks lost writes without a word
- [B3](bugs/003-old-coordinator-value.md): an older value of the same epoch was accepted
- [B4](bugs/004-remade-value-forgets-floor.md): the recipe for a lost coordinator turned off the detection of empty disks
- [B5](bugs/005-store-damage-discards-log.md): damage in the store also discarded a sound log
- [B6](bugs/006-damage-behind-checkpoint.md): damage behind the checkpoint cost the whole log
- [B7](bugs/007-long-absent-node.md): a node that had missed 64 epochs set the last copy aside
- [B8](bugs/008-wrong-dir.md): a wrong `--dir` deleted somebody else's files
- [B9](bugs/009-archive-lacks-a-write.md): an archive lacked a write that was acknowledged before it began
- [B10](bugs/010-accept-loss-names-wrong-position.md): `accept-loss` named a position before which writes were lost
- [B11](bugs/011-forced-election-too-soon.md): `accept-loss` gave up writes that running nodes held
- [B12](bugs/012-unrestorable-archive.md): `check-backup` passed archives that `restore` refused
- [B13](bugs/013-python-retried-block.md): a Python block that was executed again wrote nothing
- [B14](bugs/014-watch-of-expired-key.md): `WATCH` of an expired key missed later writes
- [B15](bugs/015-lock-ends-early.md): one wrong clock ended a lock early at a failover
- [B16](bugs/016-paused-machine.md): a paused machine served stale reads
- [B17](bugs/017-python-on-primary.md): `on_primary=True` read from a backup
- [B18](bugs/018-wait-counts.md): `WAIT` and `WAITAOF` answered 1 at once
- [B19](bugs/019-wrong-cached-value.md): a wrong value in the cache passed `verify` and the scrub
- [B20](bugs/020-restart-forgets-digest.md): a restart forgot a digest that had not been compared
- [B21](bugs/021-wrong-primary-stops-right-backups.md): a wrong primary stopped the right backups
- [B22](bugs/022-condemned-node-returns.md): a wrong node that was down during `trust` came back and served
- [B23](bugs/023-right-backup-stays-suspect.md): a right backup stayed suspect after it had won the vote
- [B24](bugs/024-checkpoints-out-of-order.md): a new primary could queue checkpoints out of order
- [B25](bugs/025-old-messages.md): `SUBSCRIBE` delivered old messages
- [B26](bugs/026-differences-from-redis.md): small differences from Redis 7.0
- [B27](bugs/027-hot-member-replay.md): one busy member made replay quadratic
- [B28](bugs/028-recreated-key-replay.md): a key that was deleted and made again made replay quadratic
- [B29](bugs/029-one-large-record.md): one large record made every backup refuse reads
- [B30](bugs/030-flushall-backlog.md): a backlog of FLUSHALLs outgrew a backup's memory
- [B31](bugs/031-laggard-elected.md): a backup that is far behind is elected
- [B32](bugs/032-leader-that-cannot-call.md): a leader that cannot open connections keeps its role
- [B33](bugs/033-hung-store.md): a primary whose store hangs refuses writes for ever
- [B34](bugs/034-fitful-disk.md): a primary whose syncs hang most of the time stays
- [B35](bugs/035-stuck-without-coordinator.md): a stuck primary that cannot reach the coordinator stays
- [B36](bugs/036-disks-slow-down.md): writes stop when all disks become slow at once
- [B37](bugs/037-trust-stops-the-cluster.md): `abreast trust PRIMARY` stopped all writes and reads
- [B38](bugs/038-rebuild-without-room.md): a rebuild with no room stopped writes
- [B39](bugs/039-failed-elections-fill-etcd.md): elections that fail fill etcd
- [B40](bugs/040-full-etcd-switchover.md): with etcd full, a switchover takes the cluster down
- [B41](bugs/041-cut-off-pair-misdirects-clients.md): two backups that were cut off sent clients to an old primary
- [B42](bugs/042-reads-during-promotion.md): a backup refused reads as it was promoted
- [B43](bugs/043-lone-primary-fills-its-disk.md): a primary with no backup filled its own disk
- [B44](bugs/044-checkpoint-outgrows-disk.md): a checkpoint outgrew the disk, and `FLUSHALL` waited behind it
- [B45](bugs/045-deletions-use-up-reserve.md): deletions used up the reserve
- [B46](bugs/046-unfit-merge-ends-checkpoints.md): one merge that did not fit ended all checkpoints
- [B47](bugs/047-merge-outgrows-inputs.md): a merge wrote several times what it read
- [B48](bugs/048-full-backup-stays-out.md): a backup whose disk was full stayed out, even after `FLUSHALL` (**open**)
- [B49](bugs/049-abandoned-copy.md): half a copy from a primary that hung blocked the next
- [B50](bugs/050-rotten-index.md): a rotten index on the primary blocked every rebuild
- [B51](bugs/051-unreadable-sector.md): an unreadable sector gave a crash loop
- [B52](bugs/052-reads-fill-memory.md): reads took a node far past its memory
- [B53](bugs/053-reads-stop-writes.md): clients that only read made the primary refuse every write
- [B54](bugs/054-huge-sorted-members.md): huge members of a sorted set kept nodes from starting
- [B55](bugs/055-writers-outrun-the-controller.md): two writers took a node a fifth past its bound
- [B56](bugs/056-idle-connection-keeps-old-store.md): an idle connection kept the cache of a store that had been replaced
- [B57](bugs/057-allocator-runs-out-of-arenas.md): the allocator ran out of arenas
- [B58](bugs/058-long-arguments-outside-budget.md): long bounds and options took memory outside the budget
- [B59](bugs/059-strangers-exhaust-memory.md): strangers can exhaust a node's memory
- [B60](bugs/060-peer-flood-delays-failover.md): a flood on the peer port delays a failover
- [B61](bugs/061-idle-callers-fail-health-checks.md): idle callers make health checks time out
- [B62](bugs/062-http-before-sign-in.md): HTTP was not refused before signing in
- [B63](bugs/063-patterns-escape-cpu-limit.md): patterns escaped `--max-cpu-ms`
- [B64](bugs/064-closed-connections-keep-places.md): closed connections kept their places
- [B65](bugs/065-reader-starves-large-writes.md): slow reads got large writes refused
- [B66](bugs/066-waiting-at-keeps-turn.md): a waiting `AT` kept the turn at the reserve
- [B67](bugs/067-budget-deadlock.md): the budget deadlocked on pipelined large writes
- [B68](bugs/068-whole-pipelines-reset.md): whole pipelines were reset as idle
- [B69](bugs/069-pipeline-hangs-at-switchover.md): a whole pipeline hung at a switchover
- [B70](bugs/070-cut-off-primary-never-answers.md): a write on a primary with no backups was never answered
- [B71](bugs/071-sigterm-drops-answers.md): SIGTERM dropped answers
- [B72](bugs/072-frozen-connections.md): a request that waits behind a slow write froze every connection
- [B73](bugs/073-slow-lock-holder.md): a slow request that held locks stalled unrelated reads and writes
- [B74](bugs/074-expiring-keys.md): a command over thousands of expiring keys was refused every time
- [B75](bugs/075-record-of-small-entries.md): a record of very many small entries was refused under 64 MiB
- [B76](bugs/076-lrem-refused.md): `LREM` of a few tiny elements was refused for ever
- [B77](bugs/077-backup-waits-for-ever.md): `backup` and `verify` could wait for ever
- [B78](bugs/078-up-after-member-remove.md): `up` failed after `member remove`, and could advertise another cluster
- [B79](bugs/079-advice-for-old-data.md): the refusal of 0.1's data advised a command that does not exist
- [B80](bugs/080-damaged-label.md): one changed byte in `node.json` discarded the store and the log
- [B81](bugs/081-compaction-debt-wraps.md): the compaction debt wrapped when a transfer began
- [B82](bugs/082-unread-replies-hold-the-reserve.md): a client with unread replies held up large requests, and was evicted for it
- [B83](bugs/083-monotonic-jump-ends-keys-early.md): a jump of the primary's monotonic clock ended keys early
- [B84](bugs/084-writes-after-the-watermark.md): two old disks lose the writes after the last watermark (**open**)
- [B85](bugs/085-unaware-nodes.md): nodes that know no better serve from an old value (**open**)
- [B86](bugs/086-old-disks-after-remade-value.md): two old disks go unnoticed when the value is made anew too (**open**)
- [B87](bugs/087-records-behind-damage.md): damage costs the sound records behind it
- [B88](bugs/088-accept-loss-uses-fork.md): `accept-loss` can go on with a fork's data (**open**)
- [B89](bugs/089-primary-serves-during-audit.md): a wrong primary served while the log was audited
- [B90](bugs/090-backlog-of-huge-records.md): a backlog of huge records outgrew a small node's memory
- [B91](bugs/091-not-heard-after-restart.md): a node that cannot open connections was not heard by nodes that restart
- [B92](bugs/092-slow-write-under-locks.md): some slow writes still ran under their locks
- [B93](bugs/093-huge-record-stops-heartbeats.md): sealing a huge record holds up heartbeats
- [B94](bugs/094-kept-logs-fill-shared-disk.md): logs that are kept for an absent member fill a shared disk
- [B95](bugs/095-reader-stays-on-old-primary.md): a client of the master went on reading from the old primary
- [B96](bugs/096-ioredis-5-ends.md): ioredis 5 ended for good with the settings that we advised
- [B97](bugs/097-block-runs-without-its-watch.md): with the settings that we advised, a block ran without its WATCH
- [B98](bugs/098-dense-record-on-small-backup.md): one record of millions of entries outgrows a small backup (**open**)
- [B99](bugs/099-used-up-quota.md): a quota that was used up was not a full disk
- [B100](bugs/100-flushall-behind-backlog.md): `FLUSHALL` was refused once deletions had piled up on a full disk
- [B101](bugs/101-merged-again-for-nothing.md): a short disk merged the same data after every checkpoint
- [B102](bugs/102-no-store-no-writes.md): a node with no store saves no writes until its copy has arrived (**open**)
- [B103](bugs/103-lost-reserve.md): once the reserve is lost, deleting part of the data may give no room back (**open**)
- [B104](bugs/104-block-of-millions.md): a block of over six million commands is refused under 64 MiB (open in part) (**open**)
- [B105](bugs/105-redis-py-repeats-watched-block.md): with the settings that we advised, redis-py applied a watched block twice
- [B106](bugs/106-python-package-two-promises.md): the Python package waited twice for a frozen primary, and said that a refused block had run
- [B107](bugs/107-remade-value-mixes-histories.md): the recipe for a lost etcd value mixed two histories
- [B108](bugs/108-loss-named-by-other-history.md): `accept-loss` named a position of the wrong history
- [B109](bugs/109-slow-link-ends-lock-early.md): a lock ended early when a slow link cleared
- [B110](bugs/110-distant-backup-shows-expired-key.md): a backup behind a slow link showed a key 3.2 s past its deadline
- [B111](bugs/111-outvoted-primary-serves-again.md): an outvoted primary served its wrong value again
- [B112](bugs/112-primary-behind-slow-link.md): a primary behind a slow link served nothing, and never gave way
- [B113](bugs/113-slower-link-refuses-deadlines.md): a link that slows has deadlines refused for seconds
- [B114](bugs/114-clients-stay-with-cut-off-primary.md): redis-py and node-redis never left a primary that was cut off
- [B115](bugs/115-slow-backup-blocks-elections.md): one backup behind a slow link made every election fail, or won it
- [B116](bugs/116-huge-value-beside-full-cache.md): huge values take a node with a full cache a little past its bound
- [B117](bugs/117-start-with-less-memory.md): a node that starts with far less memory holds one large checkpoint's log
- [B118](bugs/118-slow-store-keeps-role.md): a primary whose store alone is slow keeps its role
- [B119](bugs/119-large-commit-holds-its-locks.md): a write of a million keys stalls other requests while it commits (**open**)
- [B120](bugs/120-trust-clears-condemned-node.md): `trust` cleared a node that had been condemned
- [B121](bugs/121-interrupted-restore-blocks-the-next.md): an interrupted restore made every later one refuse
- [B122](bugs/122-half-a-trust-spreads-wrong-data.md): a `trust` that failed halfway had a right member rebuilt from the wrong primary
- [B123](bugs/123-time-records-keep-admission-shut.md): with distant backups, one expired key stopped all writes
- [B124](bugs/124-removed-node-escapes-trust.md): a wrong member that was removed before `trust` served its value when it was added again
- [B125](bugs/125-hung-backup-blocks-elections.md): a backup whose disk hung was elected, and then blocked every election
- [B126](bugs/126-node-redis-watch-hangs.md): node-redis hung for good when a failover interrupted a watched block
- [B127](bugs/127-redis-py-stays-on-stale-backup.md): redis-py's `slave_for` never left a stale backup
- [B128](bugs/128-balancer-reads-from-old-primary.md): HAProxy's write port read from a backup after a switchover
- [B129](bugs/129-late-sign-in-stays-on-old-primary.md): a client that signed in after a failover stayed on the old primary
- [B130](bugs/130-advice-fails-on-redis-py-5.md): the advised `transaction` applied a block twice with redis-py 5
- [B131](bugs/131-sound-records-not-found.md): two damaged logs can still lose records that have a sound copy (mended in part) (**open**)
- [B132](bugs/132-upgrade-advises-loss.md): halfway through an upgrade, `status` advised a loss, and that lost writes
- [B133](bugs/133-trust-of-doubted-node.md): `trust` of a node in doubt cleared a suspect one too
- [B134](bugs/134-node-redis-one-way-cut.md): node-redis never left an old primary that was cut off in one direction
- [B135](bugs/135-upgraded-store-escapes-trust.md): a wrong store that `a240445` wrote last escaped `trust`
- [B136](bugs/136-balancer-reads-from-restarted-primary.md): HAProxy's write port read from a primary that had been restarted
- [B137](bugs/137-python-block-with-watch.md): the Python package said that none of a block had run, though it had
- [B138](bugs/138-first-failover-not-announced.md): a node that had only just met its first primary did not announce the successor
- [B139](bugs/139-short-history-cut.md): the recipe cut a short history that one backup still had
- [B140](bugs/140-loss-of-history-on-lost-disks.md): `accept-loss` overlooked a history whose disks were lost
- [B141](bugs/141-slow-way-out-hides-jump.md): a slower way out hid a jump of the clock
- [B143](bugs/143-lossy-primary-stays.md): a primary that loses many packets keeps its role
- [B144](bugs/144-slowed-backup-rejoins.md): a backup whose link had just slowed rejoined the sync set, and held up the election
- [B145](bugs/145-trust-clears-node-with-another-fault.md): `trust` of a stopped node cleared one that had been stopped for another fault
- [B146](bugs/146-tls-change-advises-loss.md): halfway through a change of TLS, `status` advised a loss, and that lost writes
- [B147](bugs/147-xfs-reserve-stops-growing.md): on XFS the reserve could not grow while it was larger than the free space
- [B148](bugs/148-log-crowds-out-copy.md): the log of a node with no store can crowd out its copy
- [B149](bugs/149-promoted-node-serves-write-port.md): HAProxy's write port read from a node that was about to get its role back
- [B150](bugs/150-failed-search-counts-as-done.md): a search that failed counted as done
- [B151](bugs/151-own-audit-ends-the-dispute.md): an outvoted primary served its wrong value once its own audit had ended
- [B152](bugs/152-rebuild-of-primary-trusts-first-backup.md): `rebuild` of the primary trusted the first stopped backup, even a wrong one
- [B153](bugs/153-damaged-batch-is-resent.md): a batch that had gone bad in memory was sent for ever
- [B154](bugs/154-copied-reserve-is-hollow.md): after a sparse copy of a data folder, its reserve held no room
- [B155](bugs/155-restart-forgets-the-votes.md): an outvoted primary served its wrong value again after a restart
- [B156](bugs/156-five-failed-searches.md): after five failed searches the cluster went on from an older disk
- [B157](bugs/157-hung-node-holds-up-search.md): a node whose reads hang holds up a search that does not need it
- [B158](bugs/158-starved-backup-keeps-out-slow-one.md): a backup that got no log kept a slow one out of the sync set
- [B159](bugs/159-trickling-backup-keeps-out-slow-one.md): a backup whose log only trickles in keeps a slow one out of the sync set
- [B160](bugs/160-restarts-use-up-room-for-copy.md): restarts under load use up the room kept for a copy
- [B161](bugs/161-dropped-packets-look-like-a-stall.md): a client whose packets the kernel dropped is evicted as if it had stalled
- [B162](bugs/162-deletions-count-on-free-room.md): large deletions were let in against room that another program then took
- [B163](bugs/163-handover-on-one-disk.md): a primary handed over to a backup on its own full disk
- [B164](bugs/164-shrunk-node-on-full-disk.md): a node that started with far less memory on a full disk outgrew it
- [B165](bugs/165-slow-link-and-late-clock.md): a slow link and a late clock together ended a lock early
- [B166](bugs/166-haproxy-start-reads-from-backups.md): HAProxy's write port read from backups whenever HAProxy started
- [B167](bugs/167-block-runs-after-refused-watch.md): a block ran although its `WATCH` had been refused
- [B168](bugs/168-node-redis-stops-with-silent-sentinel.md): node-redis stopped while its first Sentinel was frozen or dead
- [B169](bugs/169-pops-after-lrem.md): after one large `LREM`, every pop logged the list's whole table of runs
- [B170](bugs/170-session-lacks-execute-command.md): the Python package's `session.execute_command` raised `AttributeError`
- [B171](bugs/171-recipe-keeps-neither-history.md): the recipe for two histories, read plainly, kept neither
- [B172](bugs/172-trust-passes-uncompared-node.md): `trust` took a node that was up, but had not been compared, for right
- [B173](bugs/173-search-skips-unheard-node.md): a node that the searcher did not hear counted as searched
- [B174](bugs/174-reports-changed-under-one-version.md): the peers' reports changed, and the protocol's version did not
- [B175](bugs/175-pauses-blamed-on-packets.md): a primary's own pauses passed for lost packets
- [B176](bugs/176-balancers-file-not-retried.md): the file that makes a restart wait for load balancers was tried only once
- [B177](bugs/177-compressed-block-outgrows-memory.md): one block took a node of 256 MiB to 2 GiB
- [B178](bugs/178-one-slow-backup-and-late-clock.md): one slow backup and a late clock ended a lock over a second early
- [B179](bugs/179-large-write-on-disk-just-filled.md): a large write committed on a disk that had filled since it was let in (open in part) (**open**)
- [B180](bugs/180-long-keys-never-swept.md): expired long keys could not be swept on a nearly full disk
- [B181](bugs/181-second-member-starts-as-primary.md): the second member can start as primary
- [B182](bugs/182-torn-write-waits-for-outsider.md): after a torn write, a member outside the sync set held up the election
- [B183](bugs/183-torn-search-reads-kept.md): after a torn write, the election waited for old bad sectors in `kept/`
- [B184](bugs/184-torn-write-on-full-disks.md): a torn write on full disks stopped the cluster
- [B185](bugs/185-slow-source-uses-up-restorations.md): a slow source used up a node's restorations
- [B186](bugs/186-deaf-backup-counts-as-prompt.md): a slow backup that did not hear the primary counted as prompt
- [B187](bugs/187-former-primary-tells-stale-clock.md): a former primary's clock let a successor step over the hidden lag
- [B188](bugs/188-restart-forgets-hidden-lag.md): a restart of all nodes forgets the hidden lag
- [B189](bugs/189-successor-refuses-deadlines.md): a distant primary's successor refuses deadlines, though all clocks are right
- [B190](bugs/190-first-readings-count-as-prompt.md): a starting node's first readings count as prompt, and a lock ends early
- [B191](bugs/191-trust-of-rebuilt-node.md): `trust` of a freshly rebuilt node cleared a wrong one
- [B192](bugs/192-deaf-backup-refuses-deadlines.md): one clock that is ahead and a one-way cut refuse all deadlines (**open**)
- [B193](bugs/193-paring-beside-damage.md): paring turned harmless damage into a store that could not be read
- [B194](bugs/194-torn-search-misses-kept-copy.md): a search for a torn write missed the copy of a node that had restored its log
- [B195](bugs/195-hole-hides-last-group.md): a hole further back made a node give up its bad last group
- [B196](bugs/196-search-strands-sound-store.md): a search stranded a sound store, and `accept-loss` then emptied the database
- [B197](bugs/197-python-on-primary-writes-twice.md): the Python package could apply a write twice, if its name and key were one argument
- [B198](bugs/198-node-redis-returns-to-old-primary.md): node-redis went back to the old primary, and read from it
- [B199](bugs/199-node-redis-reorders-writes.md): node-redis swaps commands that were not awaited in turn (**open**)
- [B200](bugs/200-paused-haproxy.md): after a pause of HAProxy, its write port read from a backup
- [B201](bugs/201-node-redis-timeout-never-fires.md): node-redis's timeout never fired while the application went on sending
- [B202](bugs/202-third-loss-names-wrong-position.md): a third `accept-loss` named too late a position
- [B203](bugs/203-join-takes-first-choice.md): a join takes the first choice that passes, and nodes diverge
- [B204](bugs/204-join-solves-for-wrong-value.md): a join solves for a value that nobody wrote
- [B205](bugs/205-unseen-pause-ends-keys-early.md): a pause that both clocks miss ends keys early
- [B206](bugs/206-headless-log-drops-new-epoch.md): a log without its segment's header gave up the first write of a new epoch
- [B207](bugs/207-large-torn-write-holds-up-restart.md): a crash during one large write holds up the restart (**open**)
- [B208](bugs/208-node-redis-watcher-hangs.md): node-redis's advised watcher hung on a frozen primary
- [B209](bugs/209-slow-link-lengthens-lock.md): behind a slow link a time to live can last 0.5 s too long (**open**)
- [B210](bugs/210-doubt-lands-after-trust.md): a node's doubt of itself landed after `trust` had named it
- [B211](bugs/211-trust-stops-healthy-cluster.md): `trust` stopped a cluster in which no data differed (**open**)
- [B212](bugs/212-restarted-node-keeps-wrong-clock.md): a restarted node keeps its wrong clock behind a slow link (**open**)
- [B213](bugs/213-slow-backup-lets-fast-clock-lead.md): one slow backup lets a clock that is ahead pull the cluster's clock (**open**)
- [B214](bugs/214-slow-way-out-runs-clock-ahead.md): with right clocks, a slow way out runs the clock ahead
- [B215](bugs/215-deletions-wait-for-unfit-merge.md): deletions waited for a merge that could not fit
- [B216](bugs/216-fast-primary-leads.md): a primary whose clocks run fast leads by 0.5 s (**open**)
- [B217](bugs/217-loss-that-the-value-does-not-know.md): `accept-loss` named too late a position after a loss that the value did not know
- [B218](bugs/218-merged-loss-is-ignored.md): merging the oldest losses could name a later position
- [B219](bugs/219-shortcut-loses-join.md): copies that only seem cut short are not joined
- [B220](bugs/220-bad-line-not-joined.md): a bad data line in one log, and a bit in the other, are not joined
- [B221](bugs/221-join-depends-on-first-copy.md): a join of three copies depends on which sorts first
- [B222](bugs/222-going-back-stops-writes.md): after a node has gone back to its store, there is no primary until it has a copy (**open**)
- [B223](bugs/223-lost-backup-refuses-deadlines.md): with right clocks, the loss of a backup has deadlines refused for seconds (**open**)
- [B224](bugs/224-two-distant-nodes-refuse-deadlines.md): a primary that is elected while two nodes are very late refuses all deadlines (**open**)
- [B225](bugs/225-bad-line-and-bursts.md): a bad line in one log and two bursts in the other were not joined
- [B226](bugs/226-removal-leaves-one-store.md): `member remove` could leave one sound store
- [B227](bugs/227-accept-loss-elects-empty-node.md): `accept-loss` could elect an empty node although another had data
- [B228](bugs/228-interrupted-copy-loses-deadline.md): an interrupted copy left a key that lasted for ever
- [B229](bugs/229-redis-rs-stays-with-cut-off-sentinel.md): redis-rs stayed with a Sentinel that was cut off
- [B230](bugs/230-ioredis-misses-failover.md): ioredis missed a failover, and stayed with a silent primary
- [B231](bugs/231-python-threads-exhaust-pool.md): many threads exhausted the Python package's connections
- [B232](bugs/232-ioredis-waits-for-loading-node.md): ioredis waited for a node that was loading
- [B233](bugs/233-python-undecodable-reply.md): a reply that was no UTF-8 left a session's position behind
- [B234](bugs/234-join-lost-between-bursts.md): B131's fourth fix lost joins that were made before
- [B235](bugs/235-position-in-block-is-stale.md): `POSITION` inside a block gave the position from before the block
- [B236](bugs/236-sigterm-skips-handover.md): on SIGTERM a primary gives up its handover at the first refusal (**open**)
- [B237](bugs/237-ioredis-stays-on-stale-backup.md): ioredis never left a stale backup
- [B238](bugs/238-redis-py-retries-dead-sentinel.md): redis-py 6.0 to 8.1 retried a dead Sentinel
- [B239](bugs/239-many-epochs-stop-elections.md): a log of 19,000 epochs stopped all elections
- [B240](bugs/240-ready-flickers.md): a backup that is catching up says that it is ready, and then refuses reads (**open**)
- [B241](bugs/241-far-more-epochs-stop-elections.md): a log of over about 230,000 epochs stops all elections (**open**)
- [B242](bugs/242-deadline-pipeline-crawls.md): a pipeline that sets deadlines crawls, and an idle node refuses it (open with TLS) (**open**)
- [B243](bugs/243-hang-up-loses-deadline-write.md): a write with a deadline is dropped if its client hangs up without reading (**open**)
- [B244](bugs/244-handover-to-node-without-coordinator.md): a handover went to a backup that could not reach the coordinator
- [B245](bugs/245-accept-loss-elects-distant-holder.md): B227's fix gave the epoch to a distant node
- [B246](bugs/246-successor-refuses-new-readers.md): in a slow failover the successor refuses new connections' reads (**open**)
- [B247](bugs/247-removal-after-remade-value.md): after the value is made anew, a removal can still leave one sound store (**open**)
- [B248](bugs/248-many-epochs-stop-search.md): a log of 19,000 epochs stopped the search for damaged records
