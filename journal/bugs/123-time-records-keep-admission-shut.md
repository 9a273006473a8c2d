# B123: with distant backups, one expired key stopped all writes

Found by a tester of the core.

## How it showed

Two of three backups were 1.3 s away, and some keys expired. Every write then got `TRYAGAIN`, for as long as the link was slow, though nobody else was writing.

## Cause

While a key is due the primary logs the time every 10 ms, past admission. Under any steady trickle of records a distant backup lags by its distance, so the gate stayed shut.
The sweeper waits for the gate, so the key stayed due.

## Fix

Admission measures a backup's lag only up to the last batch that has writes. So once the gate has been shut for long enough, the lag is 0, as it is on an idle log.

To let the sweeper pass the gate would not do: keys that go on expiring keep the trickle up.

## Test

`tests/bugs/replay/time_records_keep_admission_shut.py`, which failed in four runs of five without the fix.

## Cost

None.

## Attack

With two of four nodes 1.3 s away, a tester had 100 keys a second expire, and wrote more with deadlines. All 176 writes in 40 s were taken, the slowest in 1 s.
