# B636: two followed commands have other results than at some sources, with exit code 0

**Found by:** A tester of the operator's tools left it as a lead, which a fixer reproduced. By reading, 0.3.0 has it too.

## How it showed

Valkey 9.1 stores members for `ZRANGESTORE … LIMIT` with a negative offset. Redis and Abreast store none.
Redis 6.2.6 stored other members in 7 of 300 geo searches with sizes of up to 16,000 km, and in none of 600 smaller ones. Redis 7.0, Redis 8 and Valkey matched in all.

## Cause

A source sends the command, and not its result. Those releases work it out differently. Redis 6 seems to miss places in an area that reaches a pole.

## Fix

The import names each such `ZRANGESTORE`, and each stored search of Redis 6 whose radius or height is over 500 km, and exits with 1. To fetch the result from the source was rejected, since that has moved on by then.

**Cost.** Such a command fails an import even if the results were the same.

## Test

`tests/bugs/migration/followed_range_differs_by_release.py`, which was seen to fail without the fix. `a_search_of_redis_6_is_named_only_if_it_may_reach_a_pole` is as new as its code, and was not seen to fail.
