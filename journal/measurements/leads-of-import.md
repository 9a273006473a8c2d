# What became of the leads about import

These are from [the testers' leads](testers-leads.md). Each was tried once on real processes, with a `quick` build on four cores of a busy machine, unless it says "by reading".

| lead | outcome |
| --- | --- |
| A source's `FLUSHALL` resets the count of failed blocks | [B599](../bugs/599-source-flush-forgets-failures.md): exit code 0 with a wrong library |
| `CLAIM AGAIN` forgets a `SWAPDB` | [B600](../bugs/600-swapped-keys-stay-the-imports.md): a client's keys were deleted |
| Other transient errors at `EXEC` in `read_lanes` | None found. A follower went through three switchovers, three pauses of both backups and three of the primary, and 3,985 transactions arrived once each. But a reply that never comes is [B601](../bugs/601-silent-primary-stalls-import.md) |
| `take_over` reads the notes before it shuts out the old run | No longer true: those notes went with [the owners of keys](../decisions/import-owners.md). Twelve runs each took over from a live one, among loads and flushes of libraries. Each old run exited with 1, and the copy was exact. A tester then found the same order in a load's search for leftovers: [B618](../bugs/618-old-run-writes-behind-search.md) |
| A followed `SORT … BY` fails | [B602](../bugs/602-followed-hex-score-is-left-out.md), as far as one can tell without that data |
| A followed `RENAME` of a 70 MB hash stops the import | **Still so.** See below |
| The owners' lists take a write's room | [B563](../bugs/563-owners-push-write-over-limit.md) has its second fix |
| `FLUSHDB bad` and `SWAPDB 0 0` count as flushes; a script that lists keys ends the watch; a stopped follower cannot resume after another import | None is true now |
| Entries of `IMPORT_LIBRARIES` stay after a cut-over | True, by reading, and harmless: about 40 bytes a library, until that source is next imported |
| Groups' `lag` differs from Redis 8's; a killed file does not resume on a primary of 0.3.0; the cost of a hold to clients | Not tried |

A later tester of the operator's tools left these.

| lead | outcome |
| --- | --- |
| An export does not wait for the digests | [B635](../bugs/635-wrong-node-exports.md) |
| `ZRANGESTORE` from Valkey 9, and `GEOSEARCHSTORE` from Redis 6 | [B636](../bugs/636-followed-range-differs-by-release.md) |
| Other shards are looked for only at the start | [B637](../bugs/637-shard-added-during-follow.md) |
| Shards that are each imported from `localhost:6379` take each other over | [B676](../bugs/676-same-address-stops-follow.md). The manual asks for different addresses |
| `WAIT` on a source at offset 0 counts the importer before its load | True, by reading, and left: a replica cannot report less than 0. The manual says which writes `WAIT` speaks for |
| A lowered `max-deleted-entry-id` | [B674](../bugs/674-max-deleted-id-is-lowered.md) |
| A library with a NUL byte; missing consumers; two misleading messages after a pause or a failover to 0.3.0 | Not tried |

## The large `RENAME`

The import names the command and exits with 1. The cluster stays at a state that the source had, and a run with `--flush` then made an exact copy.

The cluster refuses that `RENAME` from any client, since it writes every member again in one record. The importer could copy the key in parts instead. That was rejected: readers would see half of the key, which is a wrong answer in place of a refusal.
It would also hide, until after the cut-over, that the application uses a command which the cluster refuses.
