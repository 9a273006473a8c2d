# Sentinel's answers between two primaries

Decision, in force: between two primaries a node names the last one as master, flagged `s_down`, as Redis Sentinel does. A question
about the master that comes within 0.9 s of its loss first waits for the election. Nodes take `PSUBSCRIBE`, and publish `+slave`.

**The problem.** 0.1 answered `SENTINEL MASTER` with "No such master" during a failover, and node-redis took up to 2.3 s to follow one.
Its source (6.4.0) shows three causes. It sleeps for a second after any look that fails, whether on an error or on `s_down`. It subscribes
with `PSUBSCRIBE`, which we lacked, so its first look always failed. And its pattern `switch-master` does not match `+switch-master`,
so it hears of a failover only by the `+slave` events that follow.

The longest gap between one client's writes, with three nodes on a busy machine:

| | 0.1 | now |
| --- | --- | --- |
| primary killed (6 runs) | 1.13 to 2.30 s | 0.64 to 0.74 s |
| switchover (3 runs) | 2.17 to 2.20 s | 0.14 to 0.17 s |
| from starting Node.js to the first write (9 runs) | 1.46 to 1.55 s | 0.37 to 0.54 s |

| option | why not |
| --- | --- |
| `s_down` at once, and no wait | By its source, node-redis then sleeps for a second. Not measured. |
| wait up to 0.9 s for each question | During a long outage every question would be slow. The wait counts from the loss instead. |
| publish `+sdown` too | node-redis holds its commands while it looks, so one node that is cut off would stop a client whose primary is well. |

**The price.** node-redis stays with the first Sentinel that answers. If that node is cut off from the others and not from the client,
it now says `s_down` for as long as that lasts, where 0.1's error sent the client on. Redis Sentinel does the same. `get-master-addr-by-name`
has no flags to warn with, so there a node that hears nobody still answers nil. [B114](../bugs/114-clients-stay-with-cut-off-primary.md) later took that price back.

**A wrong guess.** That the error was the whole cause. It is one of three.
