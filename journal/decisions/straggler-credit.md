# Each backup is waited for out of a credit

**Partly in force.** A lone slow backup is now [left behind](who-gives-way.md) as soon as it makes a writer late. The credit remains for loads that adapt.

**Decision, in force: every backup's pressure closes the primary's gate, out of a credit that the backup earns by keeping up.** The median backup needs none.
[The rule](../../crates/cluster/src/primary/admission/straggler.rs) replaces the probed allowance of [the first controller](admission.md). It is `9a447c6`.
Its share is 15% again since [B508](../bugs/508-slow-backup-costs-a-quarter.md), and only a store gets the burst. The figures below are of the first form.
It is now [forfeited when it makes writers late](who-gives-way.md).

## The problem

At 400,000 writes a second, the stores of two equal backups [stalled at different times](hot-partition-starved.md), and the primary went on at full speed while both refused reads.
The median hid the first. Once that was 2 s behind and not moving it was left out, and the median of the other two hid the second. The allowance gave a lone backup nothing unless the majority was pressed too.

Two aims conflict. An equal backup that is merging must be waited for, and a backup on a far slower machine must not. For the first seconds they look the same, so any rule that saves the first pays something for the second. The question is how to bound that.

## The rule

A backup earns a quarter of a second of writes each second, up to 5 s, and pays for the writes that are lost while it alone sets the rate. It spends nothing until it has earned 2.5 s, and its credit shrinks if the load more than doubles.
It never cuts the rate below about a quarter. After it has set the rate for a minute, help is suspended until another node is pressed, to learn whether the load has risen.

**What it costs.** A slow backup could take 15% of the rate, and only from a primary that was held back anyway. It can now take **25% for good, and 5 s of writes beyond that, once.**
One with four fifths of the others' speed used to fall behind, and is now carried. Two tests were eased to match: that case left `one_slow_backup_falls_behind_alone`, which now also allows 40 s for falling behind, and a straggler's closed share under overload may be 0.625 and not 0.575.

## In simulated time

The model has three backups, each with a replay and a store behind it. Speeds are off by up to a fifth, drawn twice a second. The tests passed with each of ten seeds, and keep the first.

| case | the old rule | the credit |
| --- | --- | --- |
| one store at a third of its speed for 14 s, below the ceiling | no write waits; 3.0 s behind | writes wait; under 0.1 s behind |
| equal stores slow to 0.3 to 0.6 in turns, for 5 to 11 s, at five loads from 0.6 to 8 | a backup refuses in the first turn at a load of 2 | none refuses in 150 turns, at over 0.8 of the pace |
| one backup 4% slower, and the primary is the limit | 5.6 s behind | none refuses in 1,000 s |
| one backup becomes 3 to 20 times slower, or its store stops | falls behind alone | the same, after under 10 s of writes are lost |
| one backup is paused, or its replay stops | nothing is lost | nothing is lost |

## What failed

All were tried in the model only, and none was committed.

| option | why not |
| --- | --- |
| charge for closed ticks | Not built. At twice the load half the ticks are closed whoever asks, so a backup that is 4% slower would seem to cost half. |
| no probe, but a cost that grows with time | The credit was empty just when the probe had set the backup back. One that was 10% slower ended 25 s behind. |
| help while the credit is above a threshold | Help flickered from tick to tick, the pace was measured on the open ticks alone, and read 1.4 times too high. Hence the deposit. |
| a pace averaged over 0.5 s | Stores absorb twice what they sustain for seconds. The pace froze at that, and an equal backup paid for writes that nobody could have taken. |
| shrink the credit at each new peak of the rate | Every probe made a peak. |
| a share of 15% or 20% | The pace of a cluster that is limited by its stores reads up to a quarter high. A store 4% slower then ended 24 to 33 s behind, or 6 to 19 s. |
| a probe after 20 s | It struck an equal backup in the middle of a merge. |

## On real nodes

One backup of three was stopped for 95% of the time during 20 s, and later for 5 s, under 10,000 writes a second on a busy machine (one run). Writes were held back for 9 s in all, the worst second had 4,000, and none was refused. The other backups stayed within 0.1 s.
In [two runs at full size](old-store-workload.md) the stores kept up, and writes were held back for about a second. **So no full-size run has yet needed the credit.**

## Limits

- A backup whose store stops dead for longer than its memory lasts still refuses reads, since writes never stop for one backup.
- A new primary's backups have no credit for 10 s or more.
- In the model, a backup that is always 10% slower did not survive every probe when the primary could do twice as much. The tests keep to 4%.
- A backup that has fallen behind gets no help to catch up, so under a lasting overload an equal one may stay behind.

## Saying why

Holding back comes and goes many times a second, so [the log](../../crates/cluster/src/admin/hold_log.rs) gets a line once it adds up to a second, a summary every 30 s, and a line at the end. `INFO` and the metrics name the cause by a fixed label, and `status` adds the node and the remedy.
