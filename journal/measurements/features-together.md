# The features of 0.3 tested together

Each feature had been tested alone. These trials combined them, with throwaway scripts, on clusters of two or three nodes on a busy machine.

## What was found

### A followed `XADD … MAXLEN ~ n LIMIT m` was not copied

Redis sends its replicas the exact trim that it made, with `=` for `~`, but leaves the `LIMIT` in. It accepts that form only from its master, and we refused it as Redis would refuse a client.
So `import --follow` lost the new entry, named it, and exited with 1. Redis 7.0, Redis 8.8 and Valkey all send it so. The import now leaves `LIMIT` out.

### A transaction's keyspace notifications could be out of order

A transaction runs its commands on cold keys first, since commands affect each other only through their keys. Notifications came later, and show that order:
with `hot` in much use, `MULTI; INCR hot; SET cold v; EXEC` announced the `SET` first.

While notifications are on, a transaction now locks all its keys before it runs anything, as one under `WATCH` does. It then holds its hot keys for longer, which was not measured.
The other option was to tag each event with its command and sort them, which is more code for a setting that is off by default.

### The usual script that deletes keys by pattern took quadratic time

Each `SCAN` step adds the keys that its own transaction has written, and went through all the writes to find them.
A transaction now builds an ordered index of those keys when it first lists keys, and keeps it up to date. Other transactions pay one branch for each write.

| the primary's CPU seconds, one run each, `quick` profile | before | after | Redis 8.8 |
| --- | --- | --- | --- |
| `SCAN` and `DEL` of 20,000 keys in one script | 0.45 | 0.22 | |
| the same, 80,000 keys | 17.9 | 1.06 | 0.11 to 0.17 |
| `RANDOMKEY` and `DEL` of 2,000 keys in one script | 0.45 | 0.64 | |
| the same, 8,000 keys | 7.65 | 1.96 | 0.02 |

## Seen, and left as it is

- Loading libraries of functions takes quadratic time: 0.25 s for 1,000, and 3.3 s for 4,000, with one call of each. Their limit of 8 MiB bounds it.
- `DBSIZE` after each `SET` of a new key, outside database 0, takes 0.3 ms a pair in a pipeline. `SET`, `KEYS` and `FLUSHDB` in turn take 3.5 ms there.
- `SORT … BY … ALPHA LIMIT` picks among equal weights differently from Redis, which promises no order there. A followed import runs such a `SORT … STORE` again, so its result can differ.
- `RESTORE … REPLACE` of an existing key sends no `new` event, where Redis does.
- The cluster port takes `MOVE` and `SWAPDB`, which a Redis Cluster refuses.

## What held

| trial | size |
| --- | --- |
| Random commands in three databases, in transactions, scripts and functions and under `ONCE`, against Redis 8.8, with switchovers, restarts and crashes between rounds. Compared: replies, repeated replies, notifications and state on a backup, a copy kept by `CHANGES`, tracking clients' caches, exports, a followed import, and restores to random positions. | 8,000 requests, 9 restores |
| A blocked client beside the same random requests | 333 clients |
| Transfers between databases by scripts with undeclared keys under `ONCE`, beside `SWAPDB`, `FLUSHDB` and short deadlines, through six switchovers and two crashes of every node | 13,500 transfers |
| Bad arguments, files and addresses for `import`, `export`, `backup --follow`, `restore --until`, `recover` and `up` | about 70 |
| Control characters and markup in names, errors and scripts' messages, as seen in the log, `INFO` and the metrics | about 30 requests |
| Import and export of large streams, groups, sorted sets, lists and bitmaps, by Redis's `DEBUG DIGEST` | up to 88 MiB |

The first two also showed where Redis has changed since 7.0, which we follow: when a consumer is created, a group's lag, and how a blocked client meets a key of another type.
When `SORT … STORE` turns a key of another type into a list, we serve a client that is blocked on it, and Redis 8.8 leaves it waiting.
