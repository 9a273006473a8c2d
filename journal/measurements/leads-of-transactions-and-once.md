# Leads about transactions, `ONCE` and full disks

These came from the review of 0.3.0, and from the testing of its fixes. None has got a bug's number.

| lead | outcome |
| --- | --- |
| A blocked `ONCE` does not renew its client. | True, and [mended](../decisions/what-a-request-does.md). A unit test showed it. It was not staged on real processes, which takes eleven minutes. |
| An exact entry of the expiry index deletes its key unread, so one missed `record_expiry` would lose data. | No missed call is known, and none was looked for. It is a risk of the design. |
| `commit_deletions` keeps its room on a full disk if its commit fails. | True by reading, and harmless: each round of maintenance sets the allowance anew. |
| On a full disk, `FLUSHALL` may be refused with megabytes of scripts. | It did not show, on 0.3.0 or after it, with 7 MB of scripts, 8 MB of libraries and 100 MiB free. With the reserve lost too it was not tried. By reading, over 8 MiB would then be refused until `SCRIPT FLUSH`. |
| On a full disk, `EXPIRE key 0` is refused. | It shows. The refusal is clear and loses nothing, and the manual does not list `EXPIRE` among the commands that delete. Left. |
| `EXEC` runs after another client's `MULTI; SET key; FLUSHALL; EXEC` of an absent watched key. Redis answers nil. | It shows, on 0.3.0 too. The key is absent at every position, so no client can have seen it change. Keeping a deletion for each write that a wipe drops would match Redis, but would make a block of many flushes quadratic. Left. |
| `reset-clock` says that nothing was done, just after `status` has advised it. | Seen in 2 of 10 resets that came within moments of the clocks' step. By reading, `status` has each member's own report, and the primary learns of the step only with the next heartbeat. The tool says what it did. Left. |

Two leads were not looked at: that waiting checkpoints have no bound, and that up to 12 of 48 writes of 8 MiB are refused.

## Idle times across releases

A cluster of 0.3.0 had its clock reset and delivered a job. It was upgraded node by node, reset again, and rolled back.
The job's idle time ran on through the upgrade. `verify` passed in the mixed cluster, after the roll-back, and after a `FLUSHALL` by 0.3.0, whose `KEYS` and `DBSIZE` did not show [the stream offset](../bugs/292-reset-clock-strands-pending-jobs.md).
