# The rate of a rebuild

## The problem

A checkpoint went to an empty node at a fixed 64 MiB a second, which is 25 minutes for 100 GB. A higher fixed rate is no answer: on a link of 400 Mbit/s even that one made nine writes in ten slow.
The receiver then checked the copy by decoding and digesting every object on one thread, though nothing used the digest.

## What was built

The rate follows the *delay*: how long the last batch waited for its commit, or the quickest round trip to a backup if that is longer. A queue on the primary's link, a busy disk and a shortage of cores all show there.
The receiver writes each MiB back as it comes, instead of syncing every 8, and checks the copy by its checksums. Chunks are 2 ms of the rate, so that one cannot fill a slow link's queue. Above 128 MiB a second they are not compressed.

## What was tried

Three nodes of the `quick` profile on a busy machine, with `scripts/bench-rebuild.py`. The slow link is `tc qdisc add dev lo root tbf rate 400mbit burst 128kb latency 200ms`.
A write passes that one queue four times, where on a real primary it would twice. The data was in memory, with 3,000 writes a second. One run each.

| rule | MB/s over the slow link | writes over 20 ms |
| --- | --- | --- |
| 64 MiB a second | 38 | 90% |
| up 5% or down 20% every 25 ms | 31 | 20% |
| the same, with steps that start at 0.5% after a delay and then grow (chosen) | 28 | 8% |

- **The first version was slower than the fixed rate** on a disk that others were using too: 33 to 41 MB/s against 54. The guess was that noise in the delay kept cutting the rate.
  A trace showed that it was the governor, which stops all background work for 50 ms after any slow sync. The delay already has those syncs in it, so transfers are now exempt. That gave 69.
- **Noise can starve a rule that only multiplies.** In the model of `pace.rs`, a delay that jumps between 8 and 40 ms by itself left 2% of the link to a version that averaged the usual delay.
  It now learns the peaks, but only while its rate is a sixteenth of the best or less, so that it never takes its own queue for the usual. That leaves it 76%.

## On 32 cores

[The figures of 0.3](../measurements/figures-of-0.3.md#rebuilding-a-node-under-load) have two runs of `23b7434d` at 120,000 writes a second. **The aim of 350 MB a second with the main job fresh was missed:** the better run had 315, with 2.6% of the writes slow.
It took 3 s to reach 350, and later samples showed 350 to 640 but for one dip. Its first interval took 5 ms for the usual delay, where later ones showed 2 to 4, so it allowed itself 10.
A longer first measurement and a smaller tolerance are the next things to try. The store was mostly random values, so checking it had few objects to a byte.

## The rebuild that ran at under half of the rate

[One run](../measurements/release-0.3.0.md#a-rebuild-that-did-not-end-in-time) stayed under 160 MB a second on an idle machine, and kept no trace. The rule itself can do that, by chance. **This is a sufficient cause, and not a proven one.**
A copy of `adjust` in Python sent 6.7 GB over a link of 640 MB a second. Each interval's delay was drawn from a log-normal distribution, whatever the rate. Each row is 100 runs.

| the delay's median, ms; the deviation of its logarithm | MB a second: 10th percentile; median; 90th | runs under 160 |
| --- | --- | --- |
| 3; 0.3 | 577; 604; 604 | 0 |
| 3; 0.5 | 299; 534; 604 | 0 |
| 3; 0.7 | 182; 386; 547 | 5 |
| 4; 0.5 | 330; 499; 604 | 2 |

The usual delay comes from one interval of 25 ms, and rises again only once the rate is a sixteenth of its peak. After a quiet first interval, ordinary jitter passes for harm, and the rate is cut often without falling that far.
After a slow one, the transfer allows itself too much, which fits both runs that were quick and not fresh. The cure to try is a usual delay that is measured for a second before the transfer begins.

## Limits

- If the spare capacity falls to under a sixteenth in mid-transfer, the queue is taken for the usual delay, and the link stays full.
- A node that catches up from the log, which is kept up to 4 GiB for it, is not paced.
- Nothing watches reads that wait for the primary's disk, except as far as the log's syncs wait too.

## A race that the tests found on the way

`scrub::a_rebuild_of_the_primary_does_not_choose_among_backups_that_differ` failed once: a node with the right data was rebuilt. `trust` had put it in doubt, and it began its comparison just before the wrong primary was condemned.
It took that primary's digest, and waited 10 s for another member's. By then the primary had been rebuilt and was sound, so its old digest counted as a sound store's. The same race could have cleared a wrong store.
A digest now counts only if its member still gives it when the comparison ends. A unit test in `cluster/src/node/audit.rs` has that order of events.

## What a node saves during its rebuild

These are the corner cases of [a rebuild](../../docs/design/failover.md#rebuilds), in which both nodes keep the log that is written while the copy travels.

A copy for a wrong or lost store travels beside the log. That node therefore goes on saving writes and backing the lease, until and while the copy is installed.

- If it has no space for that log, and three rounds are not enough, it stops saving until the copy is installed, provided that two other members can.
- A node that has lost its store keeps its log. That log counts in an election if the log of a node with a store reaches its start, and otherwise counts as lost.
- Such a log cannot be trimmed. So a node without space for two copies takes more of it only if two other members cannot.
  It also keeps free the space for a copy that still fits. If it is the only backup, writes may then be refused until the copy has arrived.

A node that the log no longer reaches saves nothing until its copy has come, unless writes need it. For example, suppose that b has fallen off the end of the log, and is being rebuilt when the only other backup dies. Once writes have waited 2 s, b sets its old log aside, [begins a new one](../../crates/replication/src/node/anew.rs), and saves writes again.
The new log begins where the primary's does, or at the primary's checkpoint if that is too much. Until its copy has come, b is like a node that has lost its store. The manual has the exceptions.
