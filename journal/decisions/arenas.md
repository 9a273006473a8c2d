# The size of the allocator's arenas

**Decision, in force: mimalloc's first arenas are 3.875 GiB each, which it doubles twice, to 15.5 GiB.** The default of 1 GiB stalled clients. The largest size that it documents, 16 GiB, does not work, and crashed a node.
A node now [sets this when it starts](../bugs/057-allocator-runs-out-of-arenas.md), and a very large one maps its arenas then.

**Problem.** Ten-minute runs had a stall of 200 ms about every 28 s while memory grew, which we had put down to the host. Recording every page fault showed client threads taking ten to fourteen in a row at the start of each gibibyte.
The allocator keeps an arena's records in its first chunk, so no block of [the reserve](../measurements/slowest-requests.md#1-first-touches-of-memory-fixed) fitted there, and clients were the first to touch the rest of it.

| arenas of | |
| --- | --- |
| 1 GiB, the default | 66 faults on client threads in 100 s, in bursts. It doubles to 16 GiB, so a node failed as below at 159 GiB |
| 16 GiB (`b71f781`, `e71e858`) | 17 faults, singly. **But no such arena was ever made** |
| **3.875 GiB** (`bc693e5`) | a quarter as many starts of arenas as the default. A node failed at 337 GiB ([B57](../bugs/057-allocator-runs-out-of-arenas.md)) |

## What failed

With mimalloc 3 as `libmimalloc-sys` 0.1.49 has it, the records of a 16 GiB arena are a little too large for their chunk. The allocator says so only with `MIMALLOC_VERBOSE=1`, and makes an arena of 128 MiB instead.
It has room for 160 arenas. After those it maps each page by itself.

A primary of 25 GiB, at 400,000 writes a second, showed this. At 20 GiB resident its client threads went from 6.7 cores to 10, and it fell seconds behind. At 25 GiB it aborted with "Cannot allocate memory",
which we take to be the kernel's limit on mappings. Its backup stayed up. No test has a node that large, so none saw it.

These runs on four nodes had the small arenas too, and a host that was slower than in earlier runs: the generator, whose work is the same, took up to a fifth more CPU. The two causes were not separated.

| build | writes a second | |
| --- | --- | --- |
| `855021d` | 300,000 | not fresh from 180 s; [a purge](resident-memory.md#the-controller) made it worse. Stopped |
| `e71e858` | 300,000 | not fresh from the start, when the host took two cores. Stopped |
| `6e65217` | 260,000 | not fresh from 240 s. Stopped |
| the same, with twelve client threads and six in the generator | 260,000 | not fresh from 150 s. Stopped |
| `1ccc062` | 220,000 | fresh for seven minutes, and a p99 of 38 ms over all ten |

So did [the race against RocksDB](lsm-engine.md#the-race), on both sides, and the runs on [separate machines](../measurements/before-0.3.0.md#without-zones).

## Wrong guesses

- *The faults fell, so the setting worked.* We checked the symptom, and never that the arena existed. One line of the allocator's verbose output would have shown it.
- *The slow runs were all the host's doing.* A pair against the earlier build, side by side, showed only 4% more CPU, but its nodes had 3 GiB and few arenas.
- *Then they were all the arenas' doing.* With those mended, 260,000 still failed, and at full size the two builds [took the same CPU side by side](../measurements/earlier-runs.md#later-builds).
