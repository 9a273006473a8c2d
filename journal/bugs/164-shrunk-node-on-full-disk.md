# B164: a node that started with far less memory on a full disk outgrew it

**Found by** trying what the attack on [B117](117-start-with-less-memory.md) had left out.

**How it showed.** A backup went from 8 GiB to 64 MiB over 400 MB of log, while another program had filled its disk and taken its reserve. It peaked at 586 MiB, of 270. With the reserve left, and data that fitted in that, it kept its bound.

**Cause.** Replay does not wait for a checkpoint that finds the disk full, so that a `FLUSHALL` can get in. The log that a full node takes is normally short, but this one was already there.

**Fix.** Where replay needs a checkpoint of its own, it waits for that even on a full disk (`Store::keep_up_with_larger_nodes`).

**Test.** `tests/bugs/memory/small_backup_outgrows_memory.py shrunk full`. The node catches up once it has room.

**Cost.** Such a node stands still until it has room, a copy or more memory, even if a `FLUSHALL` lies further on in its log.

**Attack.** The node kept its bound for a tester, with a peak of 206 MiB of 270, through `SIGTERM`, a failover and `FLUSHALL`.
