# The path of a request

**Partly in force.** Requests are now [planned once](plan-then-run.md), and the small ones [pass the runner by](plain-requests.md).

**Problem.** At 400,000 writes a second the nodes take over 3 million commands a second. Reading the code showed work that was done twice: each
request was parsed again to warm its keys, and its command was found up to three times. All figures here are from a machine that other
work kept busy, where one program's CPU time varied by 20% between runs. So pairs were run side by side, with one client thread and one backup.

## What was changed

- Requests are parsed once, a group at a time. The store is told all their keys, and the members that they will probably touch.
- A commit wakes only the connections whose position has come. Before, it woke all that waited.
- An idle connection gives its input buffers to its thread, and a command hands its header's buffer on to the next.
- A deep pipeline gives way after 0.4 ms. Before, it could run 64 KiB of requests, which we reckon at 3 ms.
- Replies that a client is slow to read are kept in pieces. The stall from growing one buffer to 256 MB is inferred, and was not measured.

| client threads' µs a write, user + system | before | after |
| --- | --- | --- |
| pipelined, primary | 17.4 + 2.7; 14.6 + 2.2; 18.6 + 2.7 | 17.3 + 3.4; 15.0 + 3.0; 17.1 + 3.5 |
| pipelined, backup | 9.4 + 1.7; 6.9 + 1.2; 10.8 + 1.8 | 8.6 + 2.0; 7.8 + 1.2; 9.7 + 1.8 |
| `--connections 1000 --pipeline 1`, primary | 35.0 + 33.2; 35.9 + 32.8 | 32.8 + 30.6; 33.6 + 33.2 |
| the same, backup | 21.5 + 29.6; 24.4 + 32.6 | 21.8 + 29.5; 21.4 + 30.8 |

So with pipelines **no gain is shown**, and without them about 6% of user time. In these runs the hints about members were worked out and then
ignored by the store. The primary's system time rose, we think because replies were sent after each turn; they are now sent after every fourth.

**Wrong guess:** that the second parse mattered. In a profile the server and the parser are about a tenth of a pipelined request, and the rest
waits for the store's memory. Without pipelining the kernel has 55%, in one read and one write a request.

## A second round

Side by side again, with the data in `/dev/shm`: three client threads, one backup, 70,000 writes/s with their reads, `1da4b5a` against `5453f05`. A key's shard is now asked for while parsing goes on,
arguments and fields are copied less, a transaction's cold shards are all written before any is unlocked, and [the sequencer and hot keys changed](../measurements/slowest-requests.md#4-the-viral-albums-lock).

| client threads' µs a write | before | after |
| --- | --- | --- |
| primary | 12.7; 12.0; 12.1 | 11.2; 12.3; 11.8 |
| backup | 5.7; 6.6; 6.3 | 5.4; 6.0; 5.9 |

That is **4% and 7%, far less than was hoped**. With three backups at 300,000 a second, run in turn, no gain showed at all: 8.2 and 10.0 before, 9.3 and 9.6 after.
What is left is flat: a sixth is waiting for prefetches, a fifth is the kernel, and nothing else has 4%. Sharing and waking cost more than any function:
at 80,000 a second, two threads took 9.7 to 9.9 µs a write and eight took 12.2 to 12.9.

**As the data grows** from about 1 million writes to 11 million, at 200,000 a second, the primary went from 11.0 to 13.3 µs and its one backup from 6.0 to 8.2 (one run each, under the profiler).
Half of each rise is in following trails: more collections have spilled, and pages of comments have more texts to fetch, we infer.

### Thousands of connections

With `--connections 1000 --pipeline 1` at 100,000 a second, a write and its reads cost the generator 47 to 60 µs, 85% of it in the kernel. The primary takes 31 to 39, and each backup 15 to 18,
about 60% of it in the kernel. Twice that rate at those costs is more than the generator's ten threads, and with replay more than 32 cores. It is carried only because requests queue and go several at a time.
Acks' median and p99 were then 64 and 301 ms before, and 36 and 157 after, of which the generator was 5 and 30, and 4 and 25, late in sending (one run each, on a busy machine). **It is not fresh.**

| option | |
| --- | --- |
| warm keys across connections | not built: trails are 5% of this profile |
| **a thread with many busy connections [naps](../../crates/server/src/net/coalesce.rs) for up to 0.25 ms** | kept. In three pairs: a third as many switches, 4 to 7% less CPU on the primary, 3 to 6% on a backup and 9 to 16% in whoever sends. The median answer takes 0.5 ms longer |

[many-connections.md](../measurements/many-connections.md) has what was tried next.

## Not done

- *Warming across the connections that are ready together.* Warming is a tenth of an unpipelined request, so that is the most it could save. The
  runtime runs ready tasks in order, so all would read before any ran, and by then the first keys might have left the cache.
- *Checking the lease once a group.* Reading clocks is about 1% of the profile.
- *Lending values in place of copying them.* The copy's cost is the cache miss, which the reply would then pay (inferred).
- *One outbox shared by the load generator's connections.* Tried: 6.1, 5.0 and 6.6 µs a write became 6.2, 5.6 and 6.5. Its profile is flat.

## Overload

An overloaded node should say `TRYAGAIN`, and a bulk load, which retries nothing, must only be slowed.

| refuse when | |
| --- | --- |
| a request has waited long | `redis-cli --pipe` keeps its socket full, so its requests always have |
| many connections have waited long | so have sixteen loaders side by side |
| the queue keeps growing | it grows only until TCP stops the sender. From then on it grows in the client, unseen, and looks just like a loader's |
| **the client has asked, with `CLIENT MAX-DELAY`, and the node has been behind with it for that long** | chosen: only the client knows which it is |

`--max-delay-ms` sets it for all of a node's clients. It is off by default, since any default would fail a `redis-cli --pipe` that runs for longer, and that retries nothing.

Offered 130,000 writes a second with their reads, for 10 s:

| | writes/s | longest wait for an ack |
| --- | --- | --- |
| by default | 75,512; 57,151; 56,136; 58,413 | 5 to 7 s, and growing |
| `--max-delay-ms 500` | 49,318; 60,869; 66,596 | 0.5 to 0.7 s, and steady |
| the same, with earlier rules for having caught up | 55,587; 41,053; 41,157 | 0.6, 0.7 and 5 s |

So refusing costs up to a quarter of the throughput; the noise allows no closer figure. A node that cannot even refuse as fast as requests
come does no real work for those connections.

**A safe default was looked for again, and there is none.**

| refuse by default | |
| --- | --- |
| only reads | a pipelined export retries nothing either |
| only a request with nothing behind it, whose client is waiting for it | safe, and of no use: such clients queue one request each, which is 0.2 s for 50,000 on six threads (by arithmetic), and most of its cost is the kernel's, refused or not |
| by the age of the bytes in the socket | a loader's are as old as any, and so are everyone's after a stall |
| all of a pipeline after its first refusal, so that a retry keeps its order | the node cannot see where a pipeline ends |

The default does not collapse. One client thread, writes only, a ceiling of 250,000 a second, and twice that offered for 5 s, on a quiet machine with the data in `/dev/shm`:

| | writes/s | longest wait for an ack | the primary's peak, MiB |
| --- | --- | --- | --- |
| at the ceiling | 249,000; 250,000 | 0.4 s | 900; 1,080 |
| by default | 225,000; 228,000 | 5 s, and growing | 1,220; 1,220 |
| `--max-delay-ms 500` | 193,000; 197,000 | 0.9 to 1.1 s | 930; 900 |

With a read for each write, all on that thread, writes fell further: from 141,000 to 82,000. By its profile most of the time was still real work, and we infer that reads, whose connections were less behind, took the writes' place.

**What failed.** At first an empty socket meant that the node had caught up. But refusing outruns the network, and waits still grew to 4 s.
So a connection that refuses now gives way before it looks. A client that always has a few requests under way may never leave its socket
empty, so a small read was then taken as catching up too, and waits grew to 5 s again. It now takes two small reads in a row.
