# Small nodes keep no spare buffers

**Decision, in force: a node of under 512 MiB keeps no [spare buffers for pages](replay-as-it-is-read.md), and in one of under 256 MiB the allocator's threads keep fewer pages.** A node of 48 MiB is then within its bound of 253 MiB again, but only just.

**Problem.** Such a node [peaked at 269 to 285 MiB](../measurements/outside-checks-of-the-new-paths.md), 40 to 50 more than before the second speed work.

The peak comes at the end of the bulk load, and not in the overload that follows, just as the table *shrinks.* [A count of the allocator's pages](../patches/memory-probes.patch) showed blocks of 384 to 896 bytes using 11 MiB of 50.
The depot holds up to 1,024 spares of each size, "about 2 MB in all". But they are whichever were freed last, so nearly each lies in a page of its own, and keeps that page's 64 KiB.

A primary and one backup loaded five million members, with `--memory 48MiB` and the page cache dropped five times a second. Each figure is the primary's peak in one run, in MiB. Three ran side by side.

| | release builds | `quick` builds |
| --- | --- | --- |
| `9608effa` | 237, 249 | 234, 246, 229 |
| before | 266, 283, 293, 283 | 269 |
| no depot | 252, 262 | 244, 255, 239, with no threads' magazines either |
| **that, with `page_full_retain` at 0 and `generic_collect` at 1,000** | 252, 246 | 238, 237, 226, 247, 232 |

Only the depot was turned off in the release builds. The two options were not tried apart. The primary's CPU was no higher in any of those groups with the change than without it.
A node of 512 MiB has enough cache to give up for what its spares keep. Both thresholds are guesses.

No test holds a real node of 48 MiB to the bound. With so little margin it would fail now and then, as it would on `9608effa`. A unit test holds that such a node keeps no spares.

**Not found:** why it took up to half fewer writes. With two nodes in place of three, every build carried all of the 4,000 a second. The bulk load took 4 to 14% longer than on `9608effa`.

**Wrong guesses.** *The engine's caches take the memory:* they hold nothing by then. *Spares cost their own size:* they cost up to a hundred times that.
