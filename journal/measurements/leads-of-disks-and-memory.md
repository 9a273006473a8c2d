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

## Of files, archives and copies

These are from [the testers' lists](testers-leads.md).

| lead | outcome |
| --- | --- |
| `copytruncate` of the open segment; a deleted manifest or run on an idle node; an emptied folder | Each reproduced. Mended with [B587](../bugs/587-renamed-pool-goes-unnoticed.md). |
| Damage in archived log from before the copy | [B620](../bugs/620-damage-before-copy-blocks-log.md) |
| `backup.json` has unchecked fields; no position is named if `state.json` is damaged | [B621](../bugs/621-archive-notes-unchecked.md) |
| A follower never forgets an address. | [B622](../bugs/622-follower-asks-former-member.md) |
| A second difference | [B634](../bugs/634-second-difference.md) |
| `wait_until_mended` has no limit. | True by reading, where the rewrite finds no room. It now fails after 10 s of that, and says so. There is no test. |
| `restore` prints the log's time, not the true time. | Left. That is the time by which the restored keys expire. |
| `take_up_note` waits on a full disk with no reserve. | No bug, by reading. Every start writes a new segment, and the manual says that it then waits. |
| With TLS, a full node is "cannot reach"; a note in a secret's file stops a start. | No bugs. The manual has the first, and the changelog the second. |
| A write of 50 MB grew a reserve to 360 MiB. | No bug, by reading. The reserve holds twice the log that may be uncommitted, and the unsaved log too. |
| `check-backup` on a network disk | Not measured. There was none. |
