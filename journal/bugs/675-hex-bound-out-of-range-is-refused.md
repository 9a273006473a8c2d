# B675: a hexadecimal bound that overflows or underflows is refused

**Found by:** A tester of the fixes to import left it as a lead, which a fixer reproduced.

## How it showed

Redis 7 takes `ZRANGESTORE d z 0x1p2100 inf BYSCORE`. The cluster refused it, so a follow named it and exited with 1.

## Cause

B602's fix judged hexadecimal bounds as strictly as scores.

## Fix

They become infinite or zero, as decimal ones do. A power that does not fit in 32 bits is still refused.

## Test

`tests/bugs/migration/odd_values_differ.py` with `bounds`, which was seen to fail without the fix.
