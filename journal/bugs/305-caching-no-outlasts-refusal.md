# B305: `CLIENT CACHING NO` outlasts a refused command

Found by a tester of stock clients, in the review of 0.3.0.

## How it shows

Under `OPTOUT`, `CLIENT CACHING NO` was followed by an `MGET` with no key. The next `GET` was not tracked, so its key's write was never announced.

## Cause

The exception ended by the last command that had been admitted, which was still `CLIENT CACHING`. Unknown commands, `NOPERM` and `MOVED` did the same.

## Fix

It ends by the request that has just been answered, whatever became of that.

## Test

`caching_no_outlasts_refused_command.py`, and new rows in the first test of `crates/abreast/tests/contract/tracking.rs`. Both fail on 0.3.0.

## Cost

None.
