# B125: a backup whose disk hung was elected, and then blocked every election

**Found by** a tester of the core.

**How it showed.** A backup's disk hung while no write came, and then the primary was killed. That backup won, could not sync its first record, and stepped down.
No election followed, though two sound backups had every write. `status` offered `accept-loss`.

**Cause.** It had never taken office, so the sync set still had four nodes. A node whose disk is stuck had no voice, since it could not hand over its log. That left two.

**Fix.** Such a node counts in the quorum if it is trusted, does not dissent, and another trusted node of that quorum has a log as good (`adds_promise` in `elect.rs`). It is never the one that is fetched from.
Its promise is as binding as any: it has adopted the epoch, and has confirmed nothing beyond the durable end that it reports. The same report always counted for the first 2 s of a hang.
Elections that need untrusted nodes, forced ones, and the loss that `status` names still leave it out.

**Tests.** `hung_backup_elected.py`: no primary in 20 s before, and one after 2.6 s now. Two stories in `defects.rs`: with `IgnoreStuckPromise`, which is the old rule, the cluster does not recover,
and with `CountAnyStuckLog` a write is lost.

20,000 random seeds did not catch that second weakening, so their passing showed little. A tenth of the seeds with four members or more now end with a hung backup and a primary that dies or is cut off, among other faults.
Seed 58 then catches it. 60,000 seeds kept every promise with that ending on all that have four members or more, and so did 100,000 others as they are drawn.

**Cost.** None. No format or message changes. If the stuck node alone has the best log, the cluster still waits for it.

## Attack

A tester found no lost write and no second writer, by reading or in five runs of the promise check on three to five real nodes with etcd: 1.5 million recorded requests.

In 60 scenes the primary lost etcd, so that it could drop nobody, and a backup's syncs, writes or reads hung under load. The primary was then cut off both ways or one way, paused or killed, or its own disk hung and another backup was killed.
The backup's disk woke during or after the election, for good or for a moment, sometimes just as its link to the old primary returned. Or that node was killed, or the new leader. Thirteen more scenes mixed such faults at random.

- In 23 scenes the others had the log too. In 17 of those a primary took office while the disk still hung. Three of the other six had three members, which leaves no backup.
- In 37 the others had been cut off first, and in 36 nobody was elected while the disk hung. In the other, no write was lost either. Perhaps none had been acknowledged since the cut, but its history was not kept.
  The last 14 repeated that case with a write that was known to be acknowledged, and all waited.
- A build that counts any stuck log lost writes in a run of two such scenes, and the check said so.
