# One rule for clients' memory

**Decision, in force: a client may hold as much of a shared pool as it leaves free. One that needs more waits for its turn at a reserve, which holds any one request.
Once a client has waited for a second, the largest holder that sits on more than its share is evicted.** [The budget](../../crates/budget/src/lib.rs) has the mechanism, and
[operations.md](../../docs/reference/limits.md#client-memory) the rule. How memory is counted is as in [memory-budget.md](memory-budget.md).

**Problem.** The first budget had five thresholds: an eighth kept for modest requests, two thirds for replies, a half for misses, 3 s before a refusal, and 2 s before a stalled client was closed.
A client could be held up by one without counting as short for another. Scripts from a review showed what followed. One run each, on a crowded machine:

| | before (7f50f66) | now |
| --- | --- | --- |
| a pipeline of 40,000, beside an idle block of 270 MB | hung | 0.3 s |
| a `GET` of 4 MB, beside two open blocks that keep sending errors | refused for all of 20 s | answered |
| a million `GET`s, sent before any reply is read | hung | answered |
| 200 clients each `SET` 4 MB, four times | 335 were taken, 120 clients closed | all 800 |
| a block of a million `SET`s; a trim of a million members; `SINTERCARD` of three million | refused with 3 GiB | answered with 1 GiB |
| three sets of twelve 50 MB members: the peak of a 256 MiB node | 1,736 MiB | 509 |

## Options

Only the chosen ones were built.

- **One pool, with eviction alone,** as in Redis's `maxmemory-clients`. Redis runs one request at a time. Here 200 requests can each have their input and lack room for their write set.
  That is a deadlock among equals, and eviction would end it by failing clients that did nothing wrong. **A reserve** for the first in a queue, like Presto's reserved pool, avoids it.
  Taking turns cost little: those 800 writes took 25.5 s from 200 clients, and 23.2 s from 8, which never have to queue.
- **A fair share of the budget divided by the number of clients.** Idle connections would shrink it, and it needs a count. **A dynamic threshold** needs one atomic, and replaces the three fractions.
- **Evicting after a second, whatever the holder is doing.** Of two clients that each take three seconds to send a large block, the first would always lose. So a holder that is sending or reading gets ten seconds.
- **Letting a deep pipeline's replies pile up,** as Redis does, only moves the limit. **Keeping its requests instead** took 23 MB for those 308 MB of replies.
- **A larger budget, or a smaller write set.** A `SET` in a block takes about 400 bytes for 24 in the record. The budget grew, to 1 GiB from `--memory 1GiB` on, since the write set is on the hot path.

## Long members

A digest alone, as for [long keys](long-keys.md), would only move a member from its field to its value, and a merge holds values whole too. So a member of over 64 KiB is cut into
[pieces](../../crates/commands/src/layout/long_members.rs) that lie beside its value, where a scan joins them with no second lookup.

## What the budget costs

Instructions on the primary's client thread for each write of the photo workload, with its share of the reads. They are from callgrind, on release builds with link-time optimisation, over the same 30,091 writes.

| with the budget's calls emptied | the first budget | now |
| --- | --- | --- |
| 37,890 | 38,720 | 38,760 |

So the budget is 2.3%, and the new rule is no different: repeats of one build differed by 1%. Its first version was 0.5% dearer in paired runs. It now settles a small account once a turn, and queues a small block without asking.
Valgrind needs rustix's `use-libc-auxv` feature.

## Do the tests notice?

Twelve bugs were planted, such as evicting the smallest, not waking the next in the queue, and ending a block's turn early. Ten were caught. Tests were added that catch the other two:
repaying the shared pool before the reserve, and evicting a client that is itself waiting. The fuzzer now fails 7f50f66 with `--seed 1 --round 3 --short-pipelines`.

**A wrong guess:** that a request which overflows the reserve is too large. The reserve may hold the same client's last reply, and the second of two large `MGET`s was refused. Such a request now waits until that has been sent.

## Not mended

- **Some records under 64 MiB are still refused with 1 GiB.** A block of 1.7 million small `SET`s is taken, and one of 2.5 million, a record of 60 MB, is not.
- **`RENAME` copies,** so a sorted set of two million is over the 64 MiB of a record. A trim logs each member that goes, unless it leaves under a third.
- **A hash's values, a list's elements and a sorted set's order** still hold large objects whole.
- **Turns are taken in order,** so many hostile clients can keep a large request waiting until it is refused, after 30 s. A dozen idle ones can fill the shared pool, and stay until somebody has waited a second.
