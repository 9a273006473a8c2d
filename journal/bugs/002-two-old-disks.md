# B2: two old disks lost writes without a word

Found by the review of a240445.

## How it showed
`tests/bugs/data_loss/two_old_disks_lose_writes.py`, in both scenes. Two nodes took 1,000 writes alone, and were put back from earlier copies. The cluster
served without those writes, used their positions again, and named no trouble.

## Cause
Nothing outside those two disks recorded how far the log had come. What other nodes knew was in memory, and a heartbeat old.

## Fix
In `replication/node/evidence.rs`:
- The coordinator keeps a *watermark*, the epoch and position of a committed record, under a key of its own. It only rises, so a deposed primary's late write does no harm.
- The primary raises it once a second while more has been committed. A backup does when it has stood still for two, and any node does at a clean stop. No write, swap or election waits for that.
- A process reads it after it has announced its start, and reports pass it on. An election that counts on restarted nodes takes no log below it, nor below anything else that is known to be committed.
  A quorum of trusted nodes is safe without it, so an ordinary failover asks the coordinator nothing more.
- The positions in `Commit` and `Pong` count as held by the primary.
- A higher floor supersedes it. `accept-loss` lowers what is asked for to the log that was kept.

## Test
In `crates/sim/tests/sim/losses.rs`: `two_old_disks_stop_the_cluster_though_no_other_node_saw_their_writes` and `a_backup_raises_the_watermark_…` lose a saved write on every
seed under `Weakening::IgnoreWatermark`, and `what_a_primary_has_called_committed_…` fails on some under `IgnoreCommits`. `the_watermark_rises_once_a_second_and_rests_with_the_log` counts the writes.
`crates/abreast/tests/contract/losses.rs` has the same on real processes, with a clean stop too. The coordinator's suite and crash test cover the key.

## Cost
One write to the coordinator a second while the log grows, and none while it rests. On a real etcd that was 10 in 10 s of load, and one in the next idle minute, for the scrub's record. etcd must compact, and `deploy/etcd.env` now has it do so.
A node that may not read the new key does not start. `status` says so if the watermark cannot be written. A clean stop waits up to 0.5 s for a coordinator that is down. Speed: not measured.

## What remains
Writes after the last watermark that landed can still be lost without a word, if both of their disks go back and no other running node knew of them. That is about a
second's worth, or all that was written while the coordinator was down or full.

No fix exists within the design. Take a write that was acknowledged when it was on two disks, with no record of it elsewhere, and cut the power. If those disks are put back to
just before it, every disk and the coordinator are as they would be had the power failed before the write. From that state the cluster must restart unattended. So telling the
two apart takes a third durable record before every acknowledgement. In the coordinator, that stops writes while it is down. On a third node, it stops a cluster of two.

## Attack
- **An etcd user with only the permission that 0.1's documents asked for could not start a node.** A refused read of the watermark now counts as none, and `status` says that none is kept.
  `etcd_is_reached_with_a_certificate_and_not_without` has such a user now, and fails without the change. What it checked before is still there.
- 2,000 simulated runs mixed B2 to B11's faults: three rounds each of up to four empty, old, damaged, storeless or forgotten disks, remade values, late starts and `accept-loss`.
  None had a false dissent. Four lost the last writes before a power cut without a word, though a third node had heard of later states of the old disk: it forgot that when it restarted.
  `seen.json` now keeps what each member held, and those four pass. `a_third_disk_shows_two_old_ones_…` loses a write on every seed under `ForgetHoldings`.
- The three tests of `contract/losses.rs` were run against a240445. Two fail, and the third never ends, since its node does not halt.
- The search for `ElectLongest` begins at seed 6858 again. From there it comes to 22310 by itself, so the changed start was no less strict. Searches now use eight threads.

What remains is [B84](084-writes-after-the-watermark.md).

A second review read the changed tests. The etcd test keeps every earlier check. B4's two tests remove the third node's `seen.json`, which takes evidence away, and their assertions are unchanged.
`a_third_disk_shows_two_old_ones_…` covers a remade value with that file in place.
