# The time that keys expire by

Decision, in force: the log is stamped from a cluster clock. It runs by the monotonic clock, steps forward to a time that a majority of wall
clocks have reached, and slews back. The log's time still never goes back: `abreast reset-clock` raises an offset in the log instead, which
only commands that speak of times of day use.

**The problem.** 0.1 stamped each record with the later of the log's time and the primary's wall clock. One write while that clock was a day
ahead stopped expiry on every node for a day, through failover, `FLUSHALL` and restarts, and nothing reported it.

The options were weighed by argument; none but the chosen one was built.

| for the clock | why not |
| --- | --- |
| the primary's wall clock, capped by a backup's | With two nodes, a backup that is behind stops expiry. So does a primary that is behind. |
| the median of the wall clocks | Two nodes have none. It also jumps when a node comes or goes. |
| backups refuse batches from the future | One backup's wrong clock stops writes. |
| only the monotonic clock, with every step going into the offset | A virtual machine that is frozen misses real time on that clock, and `EXAT` deadlines would come late by that much. |

| for the way back | why not |
| --- | --- |
| let the log's time go back | An expired key that has not been swept comes back. |
| sweep every key first, then go back | It takes as long as reading all keys, and locks set meanwhile would last a day. |
| raise the offset automatically | If it is the step back that is wrong, the step forward that mends it would expire everything. |

**How it is kept simple.** Every control message carries the sender's clocks. Leases and freshness come by such messages, so a node that may
serve has just checked its clock, and there is no state of waiting for one. A request reads the monotonic clock and two atomics that it never writes.

**What cannot be known.** Two nodes that both start, and disagree, have no third witness. The earlier clock wins, because the log's time can be
moved forward later but never back. The time of `abreast init` could be a witness, but it is usually read from one of the same two clocks.

**Wrong guesses,** both found by reading the first version after its tests had passed, and now tests themselves:

- *That a late reading is harmless, since it only makes a peer seem behind.* With every peer 400 ms away the primary slewed back by that much, and would
  have stepped forward when the network recovered, ending locks early. Slewing now needs the node's own wall clock to agree,
  unless that is over 2 s ahead: without that exception, a primary whose two clocks both jumped never slewed back, and a test failed.
- *That a majority soon confirms a pause.* One peer is enough for a lease, while the other sockets may still hold old readings. One peer now confirms it.
