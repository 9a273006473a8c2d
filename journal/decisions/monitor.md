# Watching a node without slowing it

**The problem.** A status report takes the driver's lock, which every commit needs. Scrapers, load
balancers and open pages come in numbers that we do not choose.

| option | cost to the data path |
| --- | --- |
| counters and histograms on each request | an atomic or more for each of a million requests a second |
| a report for each HTTP request | the driver's lock, as often as anybody asks |
| **one report twice a second, and answers from that** | the same whoever watches |

Positions already count writes, so throughput needs no counter. The price is that there is no count
of reads and no latency histogram: measure those in the client. The reports also give the charts five
minutes of past when the page is opened, which is when somebody wants to know what just happened.
The checks must not be half a second old, so they read the atomics that admit a client's request.

**The page** is four static files with no library and no build step. It polls: a stream would hold a
connection open, and would need a timeout anyway to notice that its node has gone.

**Status was stale.** A node knows the others' positions only from heartbeats, 50 ms apart, and went on
showing a dead node's last lag. The command now asks each member for its own row, and an unreachable
member has no lag.
