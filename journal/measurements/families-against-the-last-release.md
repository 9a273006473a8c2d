# Every family of commands, against the last release

The request path, the read path, text coding and hot keys had all changed since `9608effa`, and no row was allowed to get slower.
**One real loss was found and mended. Coded prose is still dearer to read, and the worst rows against Redis remain.**

Each server had one backup or replica and its data in `tmpfs`. All shared five cores of a very busy machine with their clients, so one timing can be off by half.
The cases are those of `abreast bench commands`, on small and large keys, for 90 ms each. Suspicious rows were repeated three to six times for 250 to 600 ms, with the servers in changing order.

| the median row's rate over `9608effa`'s, in the `quick` profile | 1 × 1 | 64 × 1 | 64 × 16 |
| --- | --- | --- | --- |
| `3011e0ec`, 181 rows for each load | 1.01 | **0.88** | 0.95 |
| `654b87ad`, 263 rows | 1.00 | 0.98 | 1.00 |

## Clients that wait for each answer

[Longer rounds while cores are scarce](../decisions/rounds.md#longer-rounds-while-cores-are-scarce) had been measured only on the main job, whose clients wait for nothing. A client that waits loses the sleeps from its rate, and a write with a time to live meets three.

| thousands a second from 64 connections, if a round is this part of the time between a connection's requests | 1/3 | 1/8 | 1/24 | none | `9608effa` |
| --- | --- | --- | --- | --- | --- |
| `GET` | 125 | 178 | 190 | 160 | 178 |
| `INCR` | 39 | 55 | 52 | 47 | 40 |
| `SET … EX` | 20 | 29 | 30 | 29 | 29 |
| `SET … EX`, in pipelines of 16 | 217 | 283 | 287 | 291 | 235 |

These are medians of four runs. With 256 connections, which wrote every 4.5 to 6 ms, the writes' rates were the same at 1/3 and 1/8.

| option | outcome |
| --- | --- |
| A third only for reads | Reads lost as much. |
| Measure the time from a reply to the next request | It would tell the two kinds of client apart, but scarce cores lengthen that too. Not built. |
| **A third only for connections that send at most every 4 ms** | Chosen. At 400,000 writes a second the generator's send every 5.5 ms, by its arithmetic, so the main job's rounds stay as they were. That was not measured. |

## Other rows

| row | finding |
| --- | --- |
| `MSET` and `HSET` of 1,000: 15 to 30% slower in `quick` | `sip_hash` built its constants with `array::map`, which that profile does not inline. They are now plain. |
| `HSET` and `ZADD` of 1,000, on a small key | A fifth of the time was `memcmp`, in the search of the transaction's own writes. Comparing eight bytes in place, and a branch's tied starts once, gained 12 and 15% in release builds. Large keys and `SADD` are level. |
| `COPY`, `SMEMBERS`, `HGETALL`, `LPOS`, `SORT … BY`, `FLUSHDB`: up to half slower in `quick` | Level with PGO. |
| `ZUNIONSTORE` of 100 members to one key, 64 × 16 | 15 and 22% slower with PGO, before the change to rounds, and 23% in `quick` after it. From one connection it is level. The cause was not found. |

## Values

These are the primary's µs of CPU time for a pipelined request from one client, in all its threads, with PGO. Prose is this journal's. Each figure is the median of three passes.

| bytes | `SET`: `3011e0ec`; `9608effa`; Redis 8.8 | `GET` |
| --- | --- | --- |
| 20, of prose | 2.6; 2.5; 1.8 | 0.38; 0.45; 0.53 |
| 200, of prose | 5.5; 4.6; 2.6 | **0.77; 0.56;** 1.09 |
| 200, of JSON | 4.0; 3.8; 2.2 | 0.38; 0.50; 0.81 |
| 200, random | 3.7; 4.2; 2.1 | 0.44; 0.51; 0.93 |
| 2,000, of prose | 20; 19; 7.5 | **3.2; 1.8;** 1.8 |
| 2,000, of JSON | 18; 24; 8.1 | 2.0; 2.0; 1.9 |
| 2,000, random | 19; 16; 8.4 | 2.2; 2.4; 2.0 |
| 20,000, of prose | 253; 290; 67 | 19; 27; 14 |
| 1 MiB, of prose | 11,200; 10,500; 1,900 | 1,150; 890; 500 |
| 1 MiB, random | 5,400; 5,300; 2,100 | 800; 970; 420 |

A cold `GET` of [coded prose](../decisions/texts-coded-once.md) costs 1.4 to 1.8 times what it did. That was left: it is under 1 ns a byte, a request that is not pipelined costs over 10 µs anyway, and the text takes two fifths of the memory.

A lone client's median latency was level: 385 and 371 µs for `SET`, 494 and 483 for `SET … EX`, and 64 for `GET`. Redis with `WAIT 1` took 144, 147 and 66.

## Against Redis

With PGO, `3011e0ec` had under half of Redis's rate in 111 of 777 timings. 103 of those are a lone client's, whose write wakes six threads on the primary alone. With two nodes it also waits for the coordinator, as [its witness](../decisions/witness.md). These are the other eight:

| case | ratio | why it was left |
| --- | --- | --- |
| `BITOP` of 100 KB, at two loads | 0.14 | The result is logged. |
| pipelined `COPY` of 100 members; `LINSERT` with `LREM` among 100 | 0.20; 0.24 | Redis keeps these in one packed value, and here each member is an object. No function has over 6%. |
| pipelined `PFMERGE` | 0.22 | It reads three strings of 12 KiB in pieces, under one lock. Merging and packing are under a tenth of the node's time. |
| pipelined `RANDOMKEY` among 200 keys | 0.40 | A listing may read the engine, so it goes to another thread. |
| `ZADD` of 1,000 on a small key, at two loads | 0.46 | Mended a little, as above. |

## Shapes that nothing was tuned to

A few clients sent each shape flat out for 2 s to three nodes, while one more wrote to the same hot hash and rankings, and another to cold keys. **There was no new cliff.**
The new build was `2e985327` in release, and the old one was in `quick`, which flatters the new. Redis did not wait for its replica.

| shape | a second: new; old; Redis | the hot writer's slowest, ms |
| --- | --- | --- |
| a value of 256 KiB, and a hot counter | 1,300; 1,070; 3,160 | 10; 15; 8 |
| the same of 4 MiB | 86; 79; 94 | 55; 54; 27 |
| building 50,000 members, and `DEL` with the counter | 6.2; 5.5; 11 | 10; 8; 11 |
| the same with `ZREMRANGEBYRANK` of 30,000 | 4.7; 3.4; 16 | 46; 88; 10 |
| pushing to 300 lists, and the counter | 980; 770; 1,340 | 10; 19; 5 |
| 300 of the same 400 counters, and a ranking | 3,240; 2,420; 2,840 | 8; 18; 8 |
| `WATCH` of the hot hash, from eight clients | 1,300; 1,670; 7,040 | 5; 3; 3 |
| writes that each bump three rankings of 20,000 | 27,000; 25,000; 76,000 | 11; 8; 9 |
| `ZUNIONSTORE` of those rankings | 29; 24; 51 | 42; 143; 53 |
| renaming one, and back | 17; 13; 9,600 | 47; 61; under 1 |

`WATCH` of one key lets one client win in each commit, so its rate is a lone client's. It was level in the families' rows. [`RENAME` copies](../decisions/rename.md).

With 4,000 connections that do not pipeline, sending replies through loopback TCP took 29% of the primary's time, and no function of our own had over 1.3%. Nothing was changed for them.
