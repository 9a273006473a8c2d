# Why the disk stops, and how not to make it

**Decision: the engine reuses its space, and gives none back to the file system while the store is steady or growing.** This rests on controls with no store. It has not been tried in one.

**Problem.** A primary and one backup carry 400,000 a second for ten minutes with half of the machine idle, and acks' p99 is 456, 1,379 and 1,654 ms in three runs of 6598b57.
The prototypes of `slow-acks.md` and `cost-of-a-miss.md` together did nothing for it: 1,308 ms (no mapping, twelve own cores, the generator not confined). So it is not the cores.

**How we knew.** In the third run another process timed a write, a read and a lone sync of 4 KiB, every 5 ms. Six times everything on the disk stopped, for 0.4 to 3.4 s, 9.5 s in all.
The lone sync waited as long as the write did, while reads went on. Outside those six, none of its writes took over 71 ms. In the two longest, a compaction thread was inside the discard of a file that it had deleted.

**Controls** (a throwaway C program, January 2027, one run each, in the order given). It writes files of 256 MiB at an even rate, keeps the newest, and times a lone sync beside that.
"Late" is the share of the time in which a write would have waited over 20 ms; the main job allows 1%.

| the oldest file is | writes | MB/s offered, seconds, GB kept | stalls over 100 ms | longest | late |
| --- | --- | --- | --- | --- | --- |
| written over | direct | 340, 240, 20 | 0 | | 0.00% |
| deleted | buffered | 340, 240, 20 | 0 | | 1.31% |
| deleted | buffered | 370, 480, 50 | 9 | 4.5 s | **5.25%** |
| written over | direct | 370, 480, 50 | 1 | 1.4 s | 0.29% |
| written over | buffered | 370, 480, 50 | 0 | | 0.00% |
| deleted | direct | 370, 480, 50 | 7 | 4.5 s | **4.65%** |
| written over | buffered | **560,** 420, 60 | 0 | | 0.00% |

Deleting is what matters, and direct writes are not. In both long runs that deleted, the stalls began only after the first deletions. The last row is more than four nodes write at 400,000 a second.

**What this does not show.** It is one virtual disk, with ext4 mounted with `discard`; other disks may not care. On an earlier machine, a writer that offered 900 MB/s got only 420 to 590 in slow spells, for overwrites too.
And one stall came with no deletion at all, so some runs may still be lost to the disk.

## Wrong guesses

- *The shared disk sustains about 400 MB/s.* That was measured while deleting. This one took 560 without.
- *Discards do not matter,* since a prototype that kept some spare files cut them sixfold and gained nothing. That prototype still deleted, and still stopped for 2.8 s. It seems that fewer is not enough.
- *What slows four nodes slows two.* The attribution in `slow-acks.md` was made on short, scaled-down runs, most of which end before the stalls begin.
