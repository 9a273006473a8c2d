# B602: a followed command with a hexadecimal score or weight is left out

**Found by:** A tester of imports left it as [a lead](../measurements/leads-of-import.md), which a fixer reproduced.

## How it showed

A followed `SORT … BY s* … STORE` failed with "scores can't be converted", and the import named it. The tester's data was not kept.
A comparison of about 13,000 weights with Redis 7.0, Redis 8 and Valkey found two kinds that one of them takes and we refused: hexadecimal ones, and those after a vertical tab.

## Cause

Redis reads doubles as C's `strtod` does. The manual listed the refusal as a difference, but a source sends such commands as its clients wrote them.

## Fix

Scores, weights, bounds and timeouts may be hexadecimal. `INCRBYFLOAT` and `HINCRBYFLOAT` still refuse them, and a source sends only their results. It is tried only after the decimal form has failed, so it costs nothing.

## Test

`tests/bugs/migration/followed_hex_score_is_left_out.py`, which was seen to fail without the fix.
