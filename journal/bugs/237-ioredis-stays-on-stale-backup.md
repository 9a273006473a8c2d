# B237: ioredis never left a stale backup

Found by a tester of the clients. With `role: "slave"` and its backup cut off, all 75 reads in 15 s got `MASTERDOWN`, while three nodes served (P109).

**Cause.** ioredis asks a Sentinel only when it reconnects, and a stale backup keeps its connections.

**Fix.** docs/use/clients.md gives settings for a backup, with `reconnectOnError`. The cost is a reconnection for each such error.

**Test.** `tests/bugs/clients/ioredis_stays_on_stale_backup.py`, which reads that setting from the page.

**Attack.** Under load, ioredis 5 and 6 gave no wrong reply and did not loop. If all backups are stale, a read now waits for up to `commandTimeout`, where it failed at once.
