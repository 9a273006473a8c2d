# Checks that locate damage in the log

**Each batch is followed on disk by a 16-byte CRC of its header, and one for every 384 bytes of its body.** Two damaged copies are joined by solving those checks' equations.

## The problem

A batch had one XXH3 checksum. To join two damaged copies, a node tried choices until that checksum passed, with 515 lines that relied on XXH3's internals.
The search missed sectors of garbage ([B131](../bugs/131-sound-records-not-found.md)), twice served bytes that nobody wrote ([B203](../bugs/203-join-takes-first-choice.md), [B204](../bugs/204-join-solves-for-wrong-value.md)),
and held up a restart for minutes after a torn write of many MiB ([B207](../bugs/207-large-torn-write-holds-up-restart.md)). Checks were allowed 5% of the bytes that a node writes.

## The design

A CRC is linear. Where two copies differ, which of them is right is one unknown bit, and a 128-bit check gives 128 equations. A join solves for at most 96 unknowns, so a false solution passes by odds of 2^-32 for each attempt.
The batch's XXH3 is then tried once, and never used to choose. The join and the trailer take 245 lines.

**Unknowns are turns, not bytes.** A model had one unknown for each differing byte. It needed 80 check bytes for every 512, or 16% more log, and with 8 it lost [B234](../bugs/234-join-lost-between-bursts.md)'s case.
But garbage comes in runs, and a join changes copy only where one begins or ends. So a piece with too many differences allows turns at only 96 places, and tries 256 random choices of them. This is information-set decoding.

**Each node computes its own trailers as it writes.** The primary could have made them part of the batch, which would spare the backups 0.05 µs a write. That was reasoned through and not built.
Trailers would then cross every link and count against memory, a 64 MiB batch would be copied to make room for them, and a flipped bit in one would either cost a sound batch or spread to other nodes.

**A damaged header does not hide the checks.** Its own check comes first in the trailer. If no copy's header is sound, that check is looked for behind each length that the copies can make.
If one copy's is, its check is a 16-byte fingerprint, and a search for that finds the batch in another copy, however long the hole before it.

## Sizes

Each cell is how many of 100 pairs of copies were joined, for a batch of 8,000 random bytes. Damage strikes header, records and trailer alike, and no byte in both copies. No join was wrong.
*Turns at N* means that every N bytes are garbage in one copy or the other, at random, with nothing sound between. *Bursts* are 16 of every 20 bytes. Percentages are single bytes at random.
The 8-byte checks are one CRC and solve for 40 unknowns. CPU is the best of 300 passes over 100 KB, scaled to the 127 bytes that a write adds to the log, on a busy machine with VPCLMULQDQ.

| piece | check | log grows by | ns a write | turns at 512 | at 128 | at 64 | bursts | 5% | 15% | 30% |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 128 | 8 | 6.2% | 22 | 100 | 100 | 100 | 100 | 100 | 100 | 0 |
| 192 | 8 | 4.2% | 36 | 100 | 100 | 68 | 100 | 100 | 96 | 0 |
| 256 | 8 | 3.1% | 20 | 100 | 91 | 7 | 100 | 100 | 2 | 0 |
| 512 | 8 | 1.6% | 11 | 100 | 0 | 0 | 100 | 100 | 0 | 0 |
| 256 | 16 | 6.2% | 34 | 100 | 100 | 94 | 100 | 100 | 100 | 98 |
| **384** | **16** | **4.2%** | **23** | 100 | 85 | 9 | 100 | 100 | 100 | 0 |
| 512 | 16 | 3.1% | 20 | 100 | 29 | 0 | 100 | 100 | 98 | 0 |
| 1,024 | 16 | 1.6% | 10 | 85 | 0 | 0 | 100 | 100 | 0 | 0 |

The sizes at 6.2% join more. But a node that rewrites a few hot keys writes little besides its log, and they would pass 5% there.
Of the two at 4.2%, 192 and 8 is better at short turns. 384 and 16 takes a third less CPU, leaves 32 spare equations against 24, and joins every pair with 15% of wrong bytes.

## What it costs on real nodes

Two nodes ran the photo workload for 12 s. The log's growth is computed from their segments, with each group padded as it would be without trailers.

| writes a second | primary's log | backup's log | CPU a write: primary, backup |
| --- | --- | --- | --- |
| 200 | 0.00% | 0.00% | |
| 5,000 | 0.15% | 0.29% | |
| 52,000 | 3.7% | 3.9% | 0.05 µs each, or 0.2% and 0.3% of the process (by `perf`) |

Small batches pay nothing, since their trailers lie in padding. At most the checks add 5.3 bytes to the 353 that a node writes for each write, which is 1.5%. With a log of 94 bytes in 190 it would be 2.1%.

After a torn write on three nodes, the cluster was back in 2.3 and 3.6 s at 32 MiB, and in 2.4 to 6.4 s at 60 MiB, where it had taken 130 s. A batch of 64 MiB with 1,000 sectors of garbage in each copy was served 6.5 s after the start.
These are single runs, on a machine with three times more work than cores.

## What remains, and why

If every byte is garbage in one copy or the other, at random, then n bytes have 2^n joins. If the records look like noise, as packed ones do, only the checks tell these apart, and c bits of checks have 2^c values.
With c below n, nearly every join shares its checks with another, and either could have been the batch that was written. To pick one would be to serve a value that nobody wrote.
So any format that joins all such pairs needs a bit for each byte. That is 12.5% of the log, or 14.3% since the checks are damaged too, and the budget gives a third of that. `join_is_missed.py shredded` shows it.

That proof is for a whole batch. The same limit holds here for each piece, so 400 bytes of such damage are enough. Checks spread over the whole batch would mend those, at the price of equations as wide as the batch.

Batches that 0.2 logged have no checks, and the search is gone for them too. Two such copies are joined only across zeros. That lasts until the first checkpoint after the upgrade.

## Wrong guesses

- *Hardware CRC costs next to nothing.* Unaligned pieces cost 78 ns a write, since the library reduces their head, middle and tail separately. Copying each to an aligned buffer made it 23.
- *A piece on which the copies agree needs no check.* Flips that cancel in XXH3 could then be served if both copies had them. Only a check that reads as zeros in every copy is passed over.
- *Padding shows where a group ends.* The fuzz test put garbage there, and the next batch was not found. Both places are now tried.
- *Then both can always be tried.* In a hole of 240 groups the guesses multiplied, and the join did not end within a minute. They are now capped at twelve, and the header's check finds the rest.
- *The search was all of B207.* Without it, a restart at 32 MiB still took 12 s of CPU, much of it in hashing 88 bytes at every offset in search of a header. A test of the length field first, and no CRC where the check is lost, made it 4 s.

## The exact rules of searches

These are the rules at format level 9. [The manual](../../docs/design/recovery.md#damaged-logs) has the idea.

A node whose log is damaged sets the later records aside. If no election is possible without them, it [searches for them](../../crates/cluster/src/recovery/log_repair.rs) in what it has set aside, and in the logs and set-aside files of all nodes that answer.
Each batch has its own checksums, so any intact copy will do. The node then restarts in place and appends what it found.
It takes only records that its own log had, by epoch, epoch id and position, and none that a later primary has replaced. So elections see a disk that is back as it was, and need no rule for holes.

| the search finds | result |
| --- | --- |
| every batch | The node has lost nothing, and the cluster goes on without an operator. |
| only damaged copies of a batch | The node [joins them](../../docs/design/recovery.md#damaged-logs). |
| copies that cannot be joined | The log is restored up to that batch. Later writes may depend on it, so `accept-loss` gives them up too. |
| that neither node knows where its log ended | `accept-loss` is needed, and may lose nothing. |
| that a record is in no log, but another node's store is past it | The node starts a new log at that node's end, and needs a copy of its store. |

In the last case, the other node may go away before the copy has arrived. If no store that reaches the new log answers, the node goes back to its own store and its log up to the damage, and sets the rest aside. `accept-loss` waits for that. If the new log may have confirmed writes by then, the node goes back only when a loss is accepted.
If the other node returns, this one [begins its log anew](../../docs/design/failover.md#rebuilds) as soon as writes wait for it. If the other node has lost data too, `accept-loss` may be needed.

### A bad end of the log

A bad last [group](../../crates/log/src/disk/format.rs) is usually a torn write, which was never confirmed. But it may have been confirmed, and then damaged in both logs. So the node searches the sync set for it too, without counting as having lost data.
That search waits for no other member. It reads `kept/` only on a node that has lost data, or has restored its log and not yet caught up.

A log with a hole further back is searched for its bad last group too. If that group still has its header, the node counts as having lost data until it has caught up.
