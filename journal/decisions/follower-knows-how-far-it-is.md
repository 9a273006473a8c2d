# A follower knows how far behind it is

B333, B334, B336 and B337 had one cause. The follower took "my node has nothing more for me" for "I have everything".

## The rule

Only a node that serves reads says anything about completeness. With each piece it gives its readable position, and its lag, from the same atomic that admits reads.
The follower subtracts that lag from the moment at which it asked, by its own monotonic clock. Once the archive reaches that position, it has every write that was acknowledged by then. No two clocks are compared.

| question | answer |
| --- | --- |
| May it exit with 0 when stopped? | Once that moment has passed the signal's. |
| Must it say that it is behind? | While that moment is over 5 s ago. |
| Does it stay with its node? | Not if the node is stale, or gives neither records nor a lag. Nor if the follower is behind, and in 3 s has got less than 3 s of the log's time. |

A node of 0.3 gives no lag, so the follower assumes the most that still serves reads, 1.95 s.

## Rejected

- Turning to another node whenever the follower is behind. During a long catch-up it would go round all the time, and lose 5 s on each address that it cannot reach.
- Comparing the archive's time with the follower's wall clock. That machine is not among those whose clocks the cluster checks.
