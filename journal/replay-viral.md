# A viral album makes one chain

**Problem.** In a graph of whole records, everything that touches one album runs in a row. Reproduced with `graph` on 16 workers: 0.97,
0.91, 0.47 and 0.27 million records/s with 0, 20, 50 and 80% of writes on one album. With an emulated slow engine it stays at 0.19 however
many workers it has.

**Chosen.** Installs commute, so there is no chain. A worker sorts its batch by key, installs only the last write of each header, and takes
a busy shard once for up to 128 writes, putting it off while another has it. Nothing has to notice which key is hot. The same four loads
give 5.59, 4.80, 2.35 and 1.39 million/s, and four counters that every record writes cost nothing (5.49, against `graph`'s 0.35).

**What is left** is the album's *members*: each like is a new row in one collection, under one lock. At 80% that is the whole limit.

| attempt, at 80% | result |
| --- | --- |
| one worker owns the shard, so that it stays in one cache | 1.20 million/s against 1.19 (idle machine) |
| the page tree compares eight bytes as a number first (**kept**) | 0.73 against 0.63 (busy machine, side by side, 8 workers) |
| prefetch the pages of a whole turn before inserting | 1.14 and 1.34 against 1.18 and 1.31 (busy, 4 workers) |
| pages of 512 bytes, not 1,024 | 1.09 and 1.16 against the same |

The profile of one worker at 80%: descending the tree 11%, searching the page 10%, `memmove` 7%, waiting for the page 7%, `memcmp` 4%,
`realloc` 4%. Likes land at random in the set, so each misses the cache several times, and no one part is large enough to matter.

**Missed.** Half the uniform rate at 80% (we have 23%), and 90% at 20% in two runs of three. Meeting them needs several workers inside one
collection, by a lock on each page or by spreading a large collection over shards. Both would complicate every read, for an album that gets
over 700,000 likes a second, when the whole site makes 400,000 writes. On a machine with three times more runnable threads than cores, the
four shared counters fell to 0.48 million/s in one run; we suspect holders of a hot shard losing their core, and have not looked.

**Slow records.** A batch of over 512 KiB is cut by key among the workers, so 100,000 keys add nothing to the longest stall (16 ms at
400,000 records/s). 100,000 members of one set cannot be cut, and stalled it for 32, 37, 56 and 86 ms in four runs, against a target of 50.
Deleting ten million members starts a new generation, and stalled it for 6 ms. Our first figure for that, 777 ms, went away once the
benchmark waited for the album's own checkpoints before starting its clock. While a worker is held, the others run up to 128 MiB ahead, so
a second's backlog was readable a millisecond after it was let go.

**Later.** [A tree that can be prefetched](log-structured-headers.md) took 80% from 1.39 to 2.7 and 3.0 million/s. The uniform rate rose too, so the share is 29%.
Remembering where a page's last row starts took the stall for 100,000 members from 70 ms to 35, in one run each.
