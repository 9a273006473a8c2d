# Reads while a lease has lapsed

## The problem

In three runs of the promise checker, healthy nodes refused reads with `MASTERDOWN` for up to 1 s during `down_to_two`: seed 880923 on `c0f0f06`, and
[81754 and 81755](../measurements/zone-and-queue-checks.md) on `1dd85c91`. All were on overloaded cores, and their histories were not kept.

To see it again, seeds 880923 and 81754 ran at once on one shared core, on `28b61ec7`, with `--faults down_to_two --seconds 90`. The first failed `serving` six times.
The second never settled enough to begin. Set beside the nodes' logs, the refusals of both were of two kinds:

| who refused | when | how often | for |
| --- | --- | --- | --- |
| the primary | with no election under way | 14 times | up to 1.3 s, and in half of them under 0.45 s |
| the backups | after 2 s without a word from a primary that had a lease | 6 times, of which 5 were failovers | up to 1.9 s |

The second kind is the fourth promise at work. On that core a new primary needed up to 2.1 s from its election until it served, so no node could show that it was fresh.

The first is a flaw. A lease lasts 0.5 s, so that a failover need not wait long. The primary refused reads the moment that it lapsed, with an error that speaks of 2 s, while its backups went on serving.
Any backup can renew the lease, so with three it takes a stall of the primary. In `down_to_two` a stall of either node is enough.
That the three first sightings were of these kinds is inferred.

## The options

| option | why, or why not |
| --- | --- |
| A longer lease | Every failover would take that much longer. |
| Serve such reads as a backup does | Reads on the primary are linearizable. |
| Have writes wait too | A cut-off primary's `NOREPLICAS` is what sends clients to the new one. |
| **Have reads wait for the renewal,** until 2 s after the last confirmed heartbeat | Chosen. One rule then holds for every role: no node refuses a read before it has been without proof for 2 s. |

The state machine is unchanged, and a read still runs only under a lease that was checked after it arrived.
The price is that a primary which really is cut off holds its reads for up to 1.45 s before it refuses them, and with them any writes that are pipelined behind them.

## Tests

`refusals::a_primary_whose_lease_lapses…` in the contract tests. B93's script noticed a lapse by a refused read, so it now also sends writes.
