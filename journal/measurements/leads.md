# The leads of the review of a240445

The review that found B1 to B79 also listed what it had seen once, or had not attacked. This is what became of each.

| lead | outcome |
| --- | --- |
| A disk quota hides a full disk | [B99](../bugs/099-used-up-quota.md), on the simulated disk. No real quota could be mounted. |
| A subtraction in compaction underflowed | [B81](../bugs/081-compaction-debt-wraps.md). |
| Four concurrent `SET`s of 60 MiB got `NOREPLICAS` | Probably B93, in which sealing a huge record stopped the heartbeats. It was not staged again on links of 1 Gbit/s. |
| Backups refused reads for 0.4 s when etcd's leader failed with the primary | Not staged again. A backup must refuse once it has had no primary for 2 s, and that failover needs two elections in a row. |
| A stopped node vanished with nothing in its log | SIGHUP from the shell that had started it explained every case that could be traced. The default action for that signal is kept. One backup in a later fuzzing run also died without a word; that harness killed nodes at 1,500 MiB, and twenty more runs did not repeat it. |
| A fast node that was cut off brings its drift along | It did. See [B15](../bugs/015-lock-ends-early.md). |
| Power cuts while a copy is installed | Staged in the simulator at every step, for [B37](../bugs/037-trust-stops-the-cluster.md). Nothing was lost. |
| Collections of many millions | A set, a list, a hash and a sorted set of six million members each, on nodes of 256 MiB. Counts, and 300 random ranks and members on each node, were right, also after a failover and a rebuild. `verify` passed, and no node took over 326 MiB. One run. |
| Positions over 2^32 | `positions_outgrow_32_bits` now tests them. Nothing was wrong. |
| Commands on a full disk | The operator's were tried by a tester, who found nothing. Deletions gave B100 and B103. |
| Catching up after a rebuild | Part of every promise check. Nothing was found. |
| The Sentinel port's security | It is among the ports of `tests/bugs/memory/strangers_on_every_port.py`, and of the spot check `users`. |
| ext4 and XFS when full | Tried by hand on loop files of 950 MiB, with three nodes that did not run as root: five runs on ext4 and four on XFS. The nodes filled their disks, or another program took every byte. Writes were refused, reads and deletions went on, and `FLUSHALL` gave a full disk its room back in 3 to 12 s. Nothing was lost by a kill, or by shutting the file systems down without a flush. On larger disks XFS showed [B147](../bugs/147-xfs-reserve-stops-growing.md). The tests still use only tmpfs and the simulated disk. |
