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
