# Zones on separate machines

## The question

With a node on each of four 8-core machines in three zones, what rate is fresh, and does a real power loss in the primary's zone lose anything?

One machine cannot answer it. There the nodes share cores, a disk and loopback, and a killed process leaves its unsynced writes in the page cache.
The smallest cluster that can has five machines: one for each node, and one for the load and the recorder. The three members of etcd share the nodes' machines, one in each zone.
