# Imports against real servers, after their redesign

These checked [the redesign](../decisions/import-goes-on-only-on-proof.md) on real processes. Their scripts need servers that CI lacks, and are not in the project.
The sources were Redis 7.0.15, Redis 8.8.0 and Valkey 9.1.0.

## Encodings

101 words were put into a key of each of the six types: lengths around each point where an encoding or a link changes, up to 2 MiB, and numbers around each width.
The sources were set to keep them in listpacks. All 606 keys were imported exactly from each. An export, without the two streams of [B330](../bugs/330-exported-stream-crashes-redis-8.md), loaded exactly in each, with `sanitize-dump-payload yes`.

The codes of types and opcodes were compared with `rdb.h` of Redis 8.12 and Valkey 9.1. Only those of release candidates and the zipmap are not read, and they give an error.
The loaders themselves were not read line by line.

## Followed commands

Each source ran 18,000 random commands of about 100 shapes, four times. The importer was killed and started again five times in each run. In half of the runs, clients kept writing the cluster's own keys.

| what | outcome |
| --- | --- |
| Redis 7.0 | Exit code 0, and no difference. Its own replica differed in one to four things. |
| Redis 8.8 and Valkey 9.1 | Exit code 0. Some groups lacked consumers that had never been given an entry. The source does not send those, and its own replica lacked them too. |
| a group's `lag`, from those two | It can differ with equal counters, since Abreast works it out as Redis 7.0 does. |
| `SORT … BY` or `GET`, with own keys in the cluster | Our first form named every one. It compares the pattern with those keys' names. |

## With 0.3.0, and two at once

- With a backup of 0.3.0, an import was stopped and resumed. That node then became the primary with the new tables in its data, swept a key, and took a write. `verify` found all three identical, and the next run was refused for that write.
- 0.3.0's importer followed a source through a `FLUSHALL` into new nodes.
- Two sources were followed into one cluster. Both imports were killed and resumed twice, and exited with 0 on the right data.
- The promise checks `import_and_export`, `import_loses_its_source` and `import_key_by_key` held, unedited.

## Costs

Two nodes, Redis, the importer and the load shared four cores of a busy machine. The new build had the profile `quick`, and 0.3.0 was a release build, so only large differences mean anything.

| | 0.3.0's importer | the new one |
| --- | --- | --- |
| catching up with two million `INCR`s, on new nodes, in three runs | 2.4 to 2.6 s | 2.6 to 2.9 s |
| the importer's CPU time for that | 0.9 s | 1.6 to 1.9 s |

Clients' pipelined `SET`s on 1,000 keys ran at 300,000 to 360,000 a second during an idle import, and at 440,000 to 710,000 after it. On 0.3.0 that was 720,000 to 790,000, and 820,000 to 830,000.

## A saturated source

`follow::a_busy_source…` pauses for 1 ms between its writes, and stays so: a source that never pauses can outrun the import for good on a starved machine, which is no promise's fault.
`follow::a_source_that_writes_at_its_full_rate_is_caught_up_with` has four clients make a million writes with no pause, and requires an exact copy after the cut-over. It sets no limit on the lag.

## With owners

These checked [the second redesign](../decisions/import-owners.md), against the same three servers. Only the model's script is in the project.

| check | outcome |
| --- | --- |
| The random model, seeds 0 to 439 | It held. |
| 40 follows from each server, each of 1,600 commands of about 85 shapes, killed once, beside a client's own keys | Exit code 0. Values, deadlines and pending entries were the same. |
| 150 races of two followers and a client for 60 names | Each key had one writer's value, and no confirmed `SET NX` was lost. |
| 686 keys with lengths, counts and numbers where encodings change, with usual and with raised limits on listpacks. The two streams of B330 were left out. | Each import was exact, and so was each export that was loaded back. |
| An import of 300,000 keys from 0.2.0, killed in its load and run again | Exit code 0, and all the keys. |
| 0.3.0's importer into new nodes, killed once, through a `FLUSHALL` | Exit code 0, and the right key. |
| A load that fails over to a node of 0.3.0 | Exit code 0, and all the keys. |

Three of the testers' leads are no bugs of the import:

- A followed `RENAME` of a hash of 70 MiB stops the import, which names it and exits with 1. `RENAME` must fit in one record, as the manual says.
- A followed `SORT … BY` can fail here. Of 32 spellings of numbers in seven commands, only hexadecimal ones are taken by a source and refused here. That difference is documented, and the command is named. We lack the tester's data, so this is only its likely cause.
- A group's `lag` is not stored or copied. Abreast works it out as Redis 7.0 does, from counters that the tester found equal (by reading).
