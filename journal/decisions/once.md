# ONCE: writes that are safe to send again

**Problem.** After a failover a client could not know whether its write had counted. One outside check left 3,027 writes uncertain, of which 306 had taken effect.
The manual's recipe was a `done:ID` key under `WATCH`, which costs two more round trips, a key and a deadline for every write.

## Where the state lives

| option | outcome |
| --- | --- |
| An event in each record, and a table in every node's memory | Not built. It would be the cheapest, but its memory grows with the number of clients, and checkpoints, transfers, roll-backs and digests would each need new code. |
| A key with a deadline for each write | Not built. The expiry index doubles the cost of a `SET`, and at 400,000 writes a second there would be 240 million such keys. |
| A reserved key for each client | Not built. Reserved keys have three bytes, so this needs a new shape of key, and a directory in which to find idle clients. |
| **Members of 1,024 reserved keys** | Chosen. The log, replay, the engine and the cache did not change. |

With ordinary objects under an ordinary lock, the hard cases needed no code of their own. A repeat that races its original waits for the table's lock.
A repeat of an uncommitted write is held until that commits, or gets `-UNCERTAIN` with it. A roll-back removes the number together with the write.

## What a write costs

The aim was at most a fifth more CPU time, and none without `ONCE`. The usual write reads and writes one object, its client's *head*, which also holds the last few replies.
A full group of replies moves to a ring, whose slot is overwritten unread. Keeping the highest number only in the ring would save that head, but each write would read a slot that is 1,024 writes old, and often on disk.

Runs one after another differed by 20% with no change, because the host was busy. Clusters that ran at the same time on the same eight cores agreed within 1.5%.
So each row is one such turn, and only its own figures compare: the photo workload at 60,000 writes a second for 20 s, one backup, 512 MiB, 64 client names. Figures are µs a write, as primary / backup.

| what is compared | without | with |
| --- | --- | --- |
| plain writes, before and after `11201a3a` | 25.5 / 15.7 and 26.8 / 16.4 | 25.9 / 15.9 and 26.8 / 16.5; the client threads alone differ by under 0.5% |
| `ONCE`, each write with the next name in turn | 24.5 / 15.0 | 28.7 / 16.5 |
| `ONCE`, a name for each connection | 24.6 / 15.2 | 26.8 / 16.2 |
| the same, with 0.93 reads a write | 24.8 / 16.9 | 27.1 / 17.7 |

The third row is a kinder workload and not a quicker server: a head stays in one core's cache, and replay installs only its last version in a batch.

| replies in a group | names in turn, in one turn of three clusters |
| --- | --- |
| 1, so two objects a write | 28.1 / 16.5 |
| **4** | 26.9 / 15.7 |
| 8 (`11201a3a`) | 27.6 / 16.2 |

Eight was the first guess. It makes fewer objects, but each write logs the group so far, and compressing that costs more than the objects did.
`11201a3a` also prefetched the head with the request's keys. That hashed each name twice, and showed no gain in runs one after another, so it was removed. It was not tried with thousands of clients.

## On real nodes

- **Five million clients** with one write each, and 300 MB of long replies, on nodes with `--memory 128MiB`: at most 274 MiB resident, within the stated allowance. The store went from 439 MiB to 1 MiB, 12.5 minutes after the last write. A client that only sent repeats was still known after 20.
- **Seven faults in 75 s,** at 25,000 writes a second on four nodes: four kills of the primary, two freezes, and a kill of all. All 1,875,747 writes were acknowledged, after 49,697 uncertain outcomes, with no wrong answer. The Python package's 97,826 increments got each number once.
- Eleven kills in 55 s, at 20,000 a second, also missed none of 1,099,986 writes.
- On overloaded cores, three such runs were also exact, but missed 11 to 23% of their writes, with a median wait of about 4 s. With `--once` the generator resends the backlog that a kill would otherwise drop.
  A run with `--retry` beside the last of them missed 21% against its 16%, with a median of 0.6 s.
- With a planted bug, in which each process hashed the names differently, two contract tests failed, the generator found wrong answers, and the Python counter was 38 too high. That took eleven kills: two at a light load lost no reply of a saved write.
- On a full disk, `ONCE … DEL` and a `FLUSHALL` that had to move the databases both went through, and the room came back within 8 s.

## Rules, and why

- **Errors and nils are saved.** If `LPOP` of an empty list saved nothing, a delayed copy of it could pop an element later, for a client that had been told nil.
  For the same reason a blocking command's timeout is a write. It also finds the reply if a copy has been served.
- **A blocked command looks once a second whether its number has been used.** Otherwise a repeat could wait for ever behind another client, while its element had gone to the original's dead connection.
  A registry of copies would be prompter, but has a race with each way of joining and leaving a queue.
- **A repeat reports the position that it has read.** A record is encoded before it has a position, so it cannot hold its own.
- **The user's name is hashed with the client's.** Refusing another user instead would tell it that the name is in use, and let it take the name first.
- **A reply is saved in its own protocol.** Some handlers nest their replies differently in RESP3, so no one form could be converted exactly. Clients do not change protocol between attempts.
- **A slow block under `ONCE` does not put off `DBSIZE`,** since its reply must be final before the commit. It reserves every key instead.
- **`FLUSHALL` keeps the tables,** or a repeat would bring back flushed data. The engine can only drop everything, and the tables may be far larger than a record.
  So above 256 KiB a flush moves each database to an empty space, as `FLUSHDB` already could.
- **Idle clients are found by reading every head once a minute.** An index by time would add two writes whenever a client's time moved. A head's range of numbers says which slots to delete, so replies are never read for that.
- **The Python package uses one client name for each write in flight.** A slow or uncertain write then never falls out of the window, however many others follow it.
