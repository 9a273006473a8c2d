# B75: a record of very many small entries was refused under 64 MiB

Found by the review of a240445.

## How it showed
`tests/bugs/requests/record_under_64_mib_refused.py` and `block_under_64_mib_refused.py`: one `SADD` of 17.5 MB, and a block of a million `SET`s.

## Cause
The write set took 126 bytes for a member besides its own, and a `SET` in a block about 400 with its queued command. The smallest budget allows a request 288 MiB.
A record can hold eight million entries, which leaves under 40 bytes for each, with its input and the record itself.

## Fix
Whatever a request keeps for each entry has a second form for when there are very many. Ordinary requests keep the first.

| what | from | is then |
| --- | --- | --- |
| the write set | 32,768 writes | sorted pages of entries laid end to end (`store/txn/compact.rs`) |
| a block's queue | 1 MiB | each argument after its length (`Packed` in `server/jobs.rs`) |
| the arguments of `SADD`, `MSET`, `DEL` and their kin | 32,768 | read from the input one at a time, by the same handlers (`handlers/streamed.rs`) |

Set algebra, `SPOP`, `LPOP` and `LREM` also keep less for each member. The formats and the protocol are unchanged: a compact record only has its keys in another order.

## Test
- The two scripts, and `contract/records.rs`, which also kills and restarts the nodes.
- Each second form against the first: `store/txn/writes/tests.rs`, `commands/tests/commands/streamed.rs`, and random commands of every kind in a long and a short block (`contract/records.rs`).
- `store/tests/store/model.rs` checks compact transactions against a plain map, and what they install against the replay of their record.

Once, by hand, the thresholds were lowered so that nearly every request took the second forms. The comparison with Redis on a running cluster passed, and so did `verify` and the store's tests against its model.

Full records on two nodes of 256 MiB, whose bound is 481 MiB and the clients' budget of 384, on a busy machine. Both nodes were then killed and restarted, and `verify` passed.

| request | CPU, s | primary's peak, MiB | backup's | longest wait of another writer, s |
| --- | --- | --- | --- | --- |
| `SADD`, 5.8 million | 10 | 389 | 294 | 0.6 |
| `HSET`, 5 million | 8 | 391 | 291 | 0.4 |
| `RPUSH`, 8 million | 5 | 407 | 324 | 0.8 |
| `MSET`, 5 million | 9 | 496 | 359 | 2.0 |
| a block of 5 million `SET`s | 11 | 517 | 361 | 2.6 |
| a block of 1.5 million `ZADD`s | 12 | 306 | 193 | 0.4 |

## What was not kept
More CPU time for a request that has written very much. `--max-cpu-ms` is a promise too. So an `SREM` of three million members that are on the disk can be refused as too much work.

## What remains
A block's commands and replies still count ([B104](104-block-of-millions.md)). A small primary can now make a record that a small backup cannot hold within its bound ([B98](098-dense-record-on-small-backup.md)).

## Cost
The waits in the table: a record is installed under its locks. The ordinary path gains a counter and some branches, which were not measured.
`SPOP` and its kin, asked for a large share of over 65,536 members, give their random choice in the set's order.

## Attack
A tester found nothing, on nodes of 64 and 128 MiB:

- 444 blocks that turned compact at a random point, with hundreds of random commands each and entries around a page's size, agreed with Redis. So did the data, read with `AT` after kills.
- Three writers of 40,000 keys at a time, two of them with `WATCH`, ran through 49 kills, pauses and switchovers. None of 118,000 reads saw part of a record, and no block was lost or applied twice.
- Eight writers of 1.5 to 3 million members at once all succeeded, and their data survived a kill of both nodes.

`verify` passed after each.
