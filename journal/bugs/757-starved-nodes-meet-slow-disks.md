# B757: starved nodes hand over needlessly, and stop writes when their disks slow down

**Open.** Found by running [B36](036-disks-slow-down.md)'s script on five cores, beside three more of its runs and six other cases.

## How it showed

- In 2 runs of 11, before the disks slowed down, the primary said that its links were far slower than a backup's, and handed over. All were the same loopback. No write was lost or uncertain.
- In 1 run of 15, nothing was acknowledged for 10.3 s. Two backups had been holding their replay back since before the disks slowed down.

## Cause

Neither was traced. The links are timed until the first backup confirms, which probably includes the backups' waits for a core. And nothing is admitted while most backups are at full pressure, however steadily they work it off.

## Test

B36's script, which seldom shows it on a machine with cores to spare. B36's own case must still pass, so this bug can fail a run.
For one commit that case ran alone, on an idle machine. A review judged that a loosening of a test that was not wrong, and it was undone.
[What was mended, and tried](../decisions/sharing-a-slow-disk.md).
