# The split of memory, late in a run

**Decision, in force: the table keeps room for four checkpoints, and the answer cache gets memory only while lookups need the disk.**
In small runs each saved up to 1 µs a write on a node, late in the main job. **They do not bring 400,000 a second within reach:** at that age the data, the unsaved writes and the allocator's holes fill `--memory`.

## The problem

In [minute nine at 400,000](../measurements/second-speed-work-at-full-size.md) a write caused 2.35 lookups on the primary and 0.94 on a backup, twice as many as before [the run cache](run-cache.md).

## How it was measured

[Probes and knobs](../patches/memory-probes.patch) scale the users, albums, memory, checkpoints and writes together. A primary and one backup ran, each with its share of four nodes' reads, and with their files in memory.
Sizes below are scaled back up. Figures are of the last quarter of a run, which stands for about 160 to 220 million writes. **Each is of one run on a busy machine,** where the same work differs by a tenth between pairs of cores.
At an eighth, the counts were 2.23 and 0.75, so the scale is fair to lookups. It overstates a node's fixed costs.

| the primary's table, MiB of 7,460 | |
| --- | --- |
| headers that are unsaved; their replaced versions | 1,620; 750 |
| saved versions that are dead, and wait for their chunk's turn | 510 |
| headers on probation | 620 |
| **headers that were kept because they are read** | **430** |
| the headers' index | 1,030 |
| collections and their pages, without the viral album's | 1,490 |

So the table is a write buffer by then, and no choice of victims has much to choose from.

| lookups a write | the primary | a backup |
| --- | --- | --- |
| texts of comments | 0.42 | 0.40 |
| pictures | 0.17 | 0.10 |
| users' keys, which are drawn evenly | 0.57 | 0 |
| albums' headers | 0.33 | 0.12 |
| members that do not exist, which cost only the filters | 0.62 | 0.06 |
| members that do; scans | 0.08; 0.03 | 0.05; 0.02 |
| **answers that were put in the table** | **0.35** | **0.36** |

Over half of the texts that were looked up were put in the table, to be evicted soon after. The doorkeeper remembered as many objects as a table of all the memory could hold.

## Each setting

The rows of a group ran side by side, at a thirty-second. Each cell has the primary and then the backup.

| | the table, GiB | lookups | put in | client threads, µs | eviction | checkpoints |
| --- | --- | --- | --- | --- | --- | --- |
| as it was, at 186 million writes | 11.1 | 1.28; 0.42 | 0.21; 0.22 | 11.0; 4.4 | 1.1; 1.0 | 2.9; 2.8 |
| [guessing](guess-only-for-the-disk.md) again | 11.0 | 1.25; 0.27 | 0.15; 0.09 | 11.8; 4.2 | 1.9; 1.9 | 2.9; 2.8 |
| | | | | | | |
| as it was, with 2 GiB less, at 227 million | 6.9 | 2.31; 0.84 | 0.33; 0.38 | 14.5; 7.4 | 1.7; 1.7 | 3.2; 3.1 |
| **a floor of four checkpoints,** and no answers | 8.1 | 2.07; 0.69 | 0.28; 0.31 | 14.5; 6.7 | 1.4; 1.3 | 3.4; 3.3 |
| a quarter of the doorkeeper | 7.2 | 2.34; 0.81 | 0.19; 0.20 | 14.3; 6.6 | 1.4; 1.4 | 3.2; 3.1 |
| | | | | | | |
| both, with answers | 8.4 | 1.84; 0.65 | 0.15; 0.18 | 17.7; 7.5 | 1.4; 1.3 | 4.4; 4.2 |
| both, **with no answers** | 8.5 | 1.89; 0.67 | 0.16; 0.18 | 17.1; 7.1 | 1.4; 1.3 | 3.7; 3.7 |
| that, with a floor of five, which sets eviction guessing | 10.4 | 1.46; 0.37 | 0.09; 0.07 | 15.9; 6.8 | 2.0; 1.8 | 3.7; 3.6 |
| | | | | | | |
| as it was, at 195 million | 10.4 | 1.60; 0.57 | 0.26; 0.29 | 10.9; 4.2 | 1.1; 1.0 | 2.5; 2.4 |
| half of the doorkeeper | 10.4 | 1.60; 0.59 | 0.21; 0.24 | 10.7; 4.5 | 1.0; 1.0 | 2.7; 2.7 |
| a quarter of it | 10.4 | 1.68; 0.67 | 0.16; 0.20 | 11.1; 4.4 | 1.0; 0.9 | 2.7; 2.6 |

**The narrower doorkeeper was built, for use while the runs are in memory, and taken out again.** It wins only in a starved table, which the floor prevents. Otherwise it trades one entry for one lookup, and they cost about the same.
An eighth of it, at an eighth of the size, put in 0.12 and 0.17, but a backup's lookups rose to 0.92 and its scans by three quarters.
The floor's knob also counted four chunks a shard, where the code counts three. The runs that give way go to the page cache, so the floor needs about 1.5 GiB of that for each node.

Nodes of 512 MiB, before and after the floor, the answers and that doorkeeper, side by side and overloaded: 31,800 and 33,700 writes a second, with 1.85; 0.73 and 1.69; 0.77 lookups. Both used the same CPU in all.

## The allocator's holes

The table grows to 14 GiB and then gives half of that to the runs. Its chunks go over whole. Its pages of members do not: a sixth of them stay, scattered over all of the allocator's pages of their size.
One run at full size, at 400,000 a second with the narrower doorkeeper and the bound lifted, showed this on the primary:

| minute | 5 | 7 | 8 | 9 | 10 |
| --- | --- | --- | --- | --- | --- |
| the table; the run cache, GiB | 13.2; 4.9 | 10.3; 7.6 | 9.4; 8.4 | 8.3; 9.5 | 7.2; 10.4 |
| lookups a write | 0.55 | 1.48 | 1.94 | 2.45 | 2.76 |
| resident; in use, GiB | 22.1; 19.7 | 22.8; 19.3 | 23.6; 19.7 | 24.9; 19.8 | 25.1; 20.3 |

Blocks of 640 and 896 bytes then used 283 MiB of 1,852. The backup ended at 23.9 GiB. [The controller](resident-memory.md) acts from 24.8, and in the small runs its purges left a sixth of the heap in huge pages.

| option | what happened |
| --- | --- |
| One magazine of spare pages in four goes back to the allocator | No fewer of its pages were in use. |
| That, and the evictor moves the pages that it keeps, every second lap | Those sizes' pages fell by about 45% on the backup. But what they free is in scattered 64 KiB, which only a purge could give to chunks. Not kept. |
| Withholding three bytes of cache for each that the process grows near its bound, before any purge | At an eighth, 98% stayed in huge pages until 185 million writes. It withheld 0.7 to 1.4 GiB more, and the backup's client threads cost a third more, with the old floor. |
| The same with two bytes, given back half as fast as pressure is | At full size and 350,000 a second it withheld nothing, since it gave back as fast as the process grew. Not kept. |
| Leaving pages in the table while they are under their past peak, since their memory is of no other use | Not built. It would spare most scans and lookups of members, perhaps 1 µs a node. |
| Shrinking the index at a quarter full, and not a seventh | Not built. It is about 0.6 GiB, which also needs a purge. |

A second run at full size, at 350,000 with the floor and that doorkeeper, on a machine of the same older generation, was not fresh either. A third or more of its writes were slow from the fifth minute, with a table of 13 GiB and 0.5 lookups a write,
so memory was not the cause. It overloaded in the ninth, at 98 µs. The primary ended at 24.5 GiB, and never purged. **So the floor and the limit on answers have no measured gain at full size,** where they act only from about the tenth minute.

## Wrong guesses

- *The table keeps the wrong things.* It keeps almost nothing that is clean.
- *Purges are what ends a run at 400,000.* That run had peaked at exactly the controller's threshold. But with no purge at all, the rate still fell from the seventh minute, on a machine of an older generation.
- *Most of what is put in the table late is wasted.* Each entry that the narrower doorkeeper saved cost about one lookup more.
- *Guessing pays again once the table is small.* It saves a third of a backup's lookups, and costs four times what that saves.

In that overloaded run, eviction cost the primary 2.45 µs a write and a backup 0.76. Probably it goes round a table of unsaved writes without a pause, since a lap counts as effective if it frees one object a shard. That was not reproduced or mended.
