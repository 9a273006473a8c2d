# B508: one slow backup cost writers a quarter of their rate

Found by running admission's tests as they were before `9a447c6` eased them, after the review of 0.3.0.

## How it showed

In simulated time, under a load of twice what the backups can replay:

| test | it requires | it got |
| --- | --- | --- |
| `one_slow_backup_falls_behind_alone`, at four fifths of the speed | 98% of the rate over 100 s, and 80% in each second | 80%, and 26% in the worst second |
| the same at 0.3 of the speed | the same | 97%, and 23% |
| `a_straggler_that_never_recovers…` | under 57.5% of the ticks closed | 62.5% |

## Cause

[The credit](../decisions/straggler-credit.md) was made for stores, which slow down while they merge. It was also given to replay, which has no merges.
And its share had been raised from 15% to 25% because the pace read too high, so that a store which was 4% slower ran out of credit. That had two causes. The pace took in the start of each probe, when the rate is only what the others' stores can absorb.
And it was fed with a rate that was smoothed over 0.5 s, which carried each such burst into the time that counts, and left the dip after it out.

## Fix

The pace is fed with each tick's own bytes, and not while a probe has yet to press the others. The share is 15% again.
Replay is granted at most a tenth of the ticks that the other nodes leave open, and nothing once the backup refuses reads. Only a store can spend the 5 s of burst.

## Test

The two old tests, with their old numbers and more cases. Both failed before the fix. Two later tests went from a quarter to 15%, and the others are unchanged. All pass with each of ten seeds of the model, and keep the first.

## On the way

All were tried in the model only.

| option | outcome |
| --- | --- |
| steer replay's level by the rate that is lost | it swung, and the worst second had 52% |
| a floor of bytes at 90% of the pace | the pace is only two thirds of the rate after 10 s, so a backup at four fifths was still carried |
| the same floor by the commit rate | a backup that was 4% slower fell 36 s behind |
| the first controller's allowance for replay, beside the credit | a backup that was 4% slower refused reads with all ten seeds |
| the others' level averaged over 1.5 to 6 s, and not 0.5 | with shares of 10% and 12.5% a backup that was 4% slower refused reads; with 15% the old test failed |

The two tests leave replay's share a narrow range: 12.5% costs too much at four fifths of the speed.
The burst stays for stores, though the first rule had none. Without it equal backups refuse reads whenever one merges, which is why the credit was made. No old test forbids it.

## Cost

A backup whose replay is over about a tenth slower, or whose store is 15% to 25% slower, falls behind and refuses reads under a load that it cannot take. It was carried before. Not measured on real nodes.
