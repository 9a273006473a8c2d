# Leads about full disks and memory

Each was run once on three nodes of 256 MiB, on four cores of a crowded machine, before and after [B179's fix](../bugs/179-large-write-on-disk-just-filled.md), unless it says that it was read.

| lead | finding |
| --- | --- |
| Waiting checkpoints have no bound. | Fourteen values of 60 MB in a row took the primary to 557 and 563 MiB, and the backups to 320. The bound is 481, and 384 more for such requests. By reading, writes stop once four checkpoints of that size are due. |
| Up to 12 of 48 writes of 8 MiB are refused. | All 48 were taken in four runs of four, in 9 to 11 s. The limit of 3 s for an overloaded primary is as it was, so this is not settled. |
| The allowance counts a stalled backup's room. | True by reading, until that backup leaves the sync set. It no longer does. There is no test. |
| A full backup leaves the log to a stalled one. | By reading, it does not: stalled members are left out. |
| `commit_deletions` keeps its room if its commit fails. | It gives that back. There is no test. |

Waiting for the reserves did not show in those runs: a write of 60 MB took 1.3 to 3.0 s before, and 1.7 to 2.1 s after.
