# Zones on separate machines

## The question

With a node on each of four 8-core machines in three zones, what rate is fresh, and does a real power loss in the primary's zone lose anything?

One machine cannot answer it. There the nodes share cores, a disk and loopback, and a killed process leaves its unsynced writes in the page cache.
The smallest cluster that can has five machines: one for each node, and one for the load and the recorder. The three members of etcd share the nodes' machines, one in each zone.

## The answer

**Nothing was lost. No rate was shown to be fresh for more than 15 s.** [before-0.3.0.md](before-0.3.0.md#in-three-zones) has the figures. The cluster was held for seven minutes.

- The tail did not follow the rate up to 180,000: that was fresh where 100,000 and 140,000 were not. In those two runs the host took up to 18% of the primary's CPU time, and in the fresh ones at most 3%.
  It took up to 39% of a backup's. So the rate on quiet machines is still unknown. At 180,000 the primary was about half idle.
- At 300,000 the primary's host was quiet, and the p99 was 182 ms all the same. Why was not looked into.
- With zones, a write needs one of two backups and not of three, and only one is left once a zone is gone. The median rose from about 10 ms to about 20 then, though it had begun to before the fault.
- Writes that were on their way to the cut-off primary were sent again only after the load's own timeout of 10 s, and 1,588 were given up. Its power went before it would have closed those connections.
- After the first loss the load went on counting the lag of the dead backup, so its worst lag of 11 s means nothing.
