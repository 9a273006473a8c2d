# The time that keys expire by

**No longer in force.** The rules here were replaced by [steady clocks](steady-clocks.md). The log's time, the clock offset and the refusal of keys in doubt remain.

Decision, as it was: the log is stamped from a cluster clock. It runs by the monotonic clock, slews by 5% towards the majority's wall clocks, and steps
forward only to a time that a majority have reached. A write that sets a deadline is refused while the clock may have to step, and a time of day also while
the clock may be ahead. So is any command that meets a deadline which that step would pass. The log's time never goes back: `abreast reset-clock` raises an offset in the log instead, which only commands that speak of times of day use.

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
serve has just checked its clock, and there is no state of waiting for one. A request reads the monotonic clock and three atomics that it never writes.

**What cannot be known.** Two nodes that both start, and disagree, have no third witness. The earlier clock wins, because the log's time can be
moved forward later but never back, and deadlines are refused meanwhile. The time of `abreast init` could be a witness, but it is usually read from one of the same two clocks.

**Wrong guesses,** both found by reading the first version after its tests had passed, and now tests themselves:

- *That a late reading is harmless, since it only makes a peer seem behind.* With every peer 400 ms away the primary slewed back by that much, and would
  have stepped forward when the network recovered, ending locks early. Slewing then needed the node's own wall clock to agree, which was the first bug below.
- *That a majority soon confirms a pause.* One peer is enough for a lease, while the other sockets may still hold old readings. One peer now confirms it.

## One clock still ended keys early

An attack on that version found two ways. A primary whose two clocks ran 4.5% fast was followed against three other nodes, since its own wall clock vetoed
slewing: after 76 s, a key with 2.5 s to live was gone at once. And when two nodes started after an outage with one clock behind, the clock stepped by the
outage as a third returned, so a lock of 10 s had a second holder after 0.5 s.

The rules now follow from one range, in which the true time must lie. The node's own clock counts against the majority only while it is within 500 ms of them,
which a slow network can explain. Slewing went from 10% to 5%, the most that a time to live may be off, and works both ways, so that a serving primary makes no small steps.

| for two clocks that disagree | why not |
| --- | --- |
| refuse deadlines whenever they do | One step of one wall clock would stop every lock, although both monotonic clocks still know the time. Hence the holdover clocks. |
| trust the running clock, with an error bound that grows by 5% | A clock that is 5 s out becomes plausible after a minute, and then locks are refused all the same. |
| put the late step into the offset | Locks would be safe, but every older deadline would be late by the outage for good. |
| rule out a clock that is behind the log's time | The log's time may have followed the other clock's drift. |
| also refuse reads of keys that may be due | With one clock a day ahead, no session could be read. Such keys last too long instead. (Reversed [below](#an-expired-key-could-be-read-after-a-restart).) |

A seeded simulation checks the property at every step, and 5,000 schedules pass. It found these in the new rules, before they landed:

- A peer's reading was aged by the drifting node's own clock, and then confirmed that clock. Its age now counts as error.
- A message's delay made an error bound too small, so a right node that had just started took the wrong one's time.
- A fast primary slewed forward towards its own clock. That clock can now only excuse a lead.
- A pause that a slow peer had half confirmed was confirmed in full seconds later, under a lock.

One finding was put down to the simulation, which had elected a fast node that had been cut off while others went on. Such a node has left the sync set. With the
coordinator down it has not, and if it then won an election, it would bring along its drift since the cut. [B15](../bugs/015-lock-ends-early.md) mended that.

**Tests that changed with the rules.** Two unit tests wait about twice as long, since slewing is half as fast. Two tests set deadlines on two nodes that had started in disagreement.
One now asserts the refusal, and the other has its clock go wrong after the start.

## Late messages ended keys early, with every clock right

A fault run under load saw a key of 1.9 s gone after 1.35 s, at a failover. Staging the schedule showed why. A backup was cut off, the primary died, and when
the network healed the dead primary's last message arrived a second late. A backup copies the primary's clock, so it went back by that second. It was elected
before that reading had aged out, and a serving primary only slews. So it set deadlines by a clock that lagged, and its successor stepped under them.
The simulation had missed this because its messages all had one short delay, and its elections waited 2 s.

Two rules changed. A node that takes over stops following its predecessor and makes its last small step *before* it serves. And the range of the true time
starts no earlier than the time that the node's own wall clock and any one peer's have reached, since a lease proves only one reading to be fresh.
With one wrong clock that time has truly passed. With up to three nodes the majority already implied it.

| for late readings | why not |
| --- | --- |
| never take a backup's clock back | It has to follow a primary that slews back, or whose clock it was ahead of. The lag is harmless until it leads. |
| step to the majority's time on taking over, and no more | Of four nodes, two readings can be late: the dead primary's and one more. |
| bound each reading's delay by a round trip, and drop late ones | It is the general cure, but needs an echo for each peer in every message. |
| never step after an election | An outage of all nodes has to count as time, and cannot be told from a lag. |

So a new primary still steps by whatever lag its predecessor had. Such a lag now takes a wrong clock: two nodes alone that differ by under 2 s, or most clocks stepping ahead.
That was [B15](../bugs/015-lock-ends-early.md), and no deadline is set under such a lag any more.

*The wrong guess* was again that a late reading is harmless. A second simulation now holds messages, delivers them after their sender's death, and elects as soon as
one reading is fresh. The old rules fail its third seed. The new rules pass 60,000 seeds of it, and 5,000 of the first simulation.

## An expired key could be read after a restart

Two nodes that start after an outage and disagree take the earlier time. A key that fell due between their two clocks stayed readable, and `PERSIST` could keep it for good.
We had chosen that, to keep sessions readable. But a restart may cost time and never a right answer, so the choice is reversed.

A view already notes the earliest deadline that it took to lie in the future. The clock now also publishes the latest that the true time can be. While the time
is unknown, a command whose deadline is no later than that is refused, on a backup too, by the backup's own readings. `TTL` and `PTTL` of any key with a deadline are refused,
since their answer would be out by the whole disagreement. The price is the one that was feared: with one of two clocks a day ahead at a restart, no key with under a day to live can be used until it is set right.

| option | why not |
| --- | --- |
| treat such a key as gone | If the earlier clock is right, the key comes back, and a position has meant two states. |
| step to the later clock | If that clock is a year ahead, every key with a deadline is deleted for good. |
| refuse every key that has a deadline | Simpler by one number, but clocks 3 s apart would stop every session. |
| wait rather than refuse | The wait is for an operator, and would hold up the rest of the connection. |

The neighbouring windows were sound. After a restart or a failover the log's time lags until the first commit. The primary runs a read that meets a passed deadline again as a
transaction, and a backup, or a listing of keys, is refused once a key is 2 s overdue by the clock. The clock has been set by then, by the message that brought the lease or the freshness.
