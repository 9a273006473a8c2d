# B588: on a full disk with no reserve, a `FLUSHALL` under many saved replies can free nothing

Found by a full run of the tests, once B267's script had been given 8 MiB of replies. It is open.

## How it showed

Another program had taken the reserve, and deletions were being refused. `FLUSHALL` answered OK. 25 s later the store still took 287 MiB, and each disk had 6 MiB left. The script had passed for its author.

## Cause

Not found. The flush writes the saved replies again, and its checkpoint may not have fitted.

## Fix

None has been tried.

## Test

`tests/bugs/disk_space/full_disk_with_reserve_lost.py flush once long`, which is expected to fail on some runs. `flush once` has the 0.7 MiB of replies that it had in 0.3.0, and must pass.
