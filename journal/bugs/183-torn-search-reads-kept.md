# B183: after a torn write, the election waited for old bad sectors in `kept/`

**Found by** a tester, in an attack on the second fix for [B131](131-sound-records-not-found.md), which caused it.

**How it showed.** A node had once set a log with bad sectors aside, and had been sound since. After a power cut that tore another node's write, the restart took 9 s with one such sector, and 25 s with 32. No write was lost.

**Cause.** Every search read the last two segments of every log that was ever set aside.

**Fix.** A search says whether it is for a torn write. If so, a node with no loss on record reads only `log/` and `log.damaged/` (`set_aside` in `cluster/src/restoring.rs`), since all that it has confirmed is there.

**Test.** `torn_search_reads_old_bad_sectors.py` fails if the sectors are read. The restart takes 0.8 s.

**Cost.** A flag in a search's first message (protocol 9).

**Attack.** Its script was run again, and nothing else was tried.
