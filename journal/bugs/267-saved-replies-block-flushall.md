# B267: with `ONCE` in use, a full disk refuses `FLUSHALL`

## How it shows

1. A nearly full disk took `MULTI; GET long; DEL k; ONCE … EXEC` as a deletion, and saved its reply. 18,000 of those, of 20 KB each, took the free room from 414 MiB to 0.
   `DEL` and `FLUSHALL` were then refused.
2. A wipe passes the fullest disk because its record counts as no bytes. But the tables that it writes again did count.
3. With over 256 KiB of saved replies, which a few dozen busy clients have, `FLUSHALL` was no wipe at all. It moved the databases, and left deletions for which there was no room.
   So B100's case failed once 60 clients had made 1,000 writes each.

## Fix

1. A block that reads, and saves a long reply, counts as a write. A pop's reply takes the place of what it deletes, so pops still pass.
2. The first 4 MiB that a wipe writes again need no room beyond the log's reserve.
3. On a nearly full disk, `FLUSHALL` wipes, and keeps only each client's head.

| option for 3 | outcome |
| --- | --- |
| Write all the replies again | They have no bound, and may be what has filled the disk. |
| Forget the clients | A repeat would run twice. |
| **Keep the heads, and answer `-TOOOLD` below them** | Chosen. A client can lose a reply, but no write runs twice. |

With over 2 MiB of heads, or about 50,000 clients, it still moves the databases. It does so too if only one backup's disk is full.
In B48's case that backup was then back after 50 s, when the deletions had been merged.

## Test

`tests/bugs/disk_space/saved_replies_block_flushall.py`, `full_disk_with_reserve_lost.py flush once`, and a unit test in `crates/server/src/once/tests.rs`.
`flush once` fails if a full disk's flush moves the databases above 256 KiB of replies, as it did.
