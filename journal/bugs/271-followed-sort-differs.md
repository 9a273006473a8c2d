# B271: a followed `SORT` with ties stores other members, and the import exits with 0

**Found by:** The review of 0.3.0.

## How it showed

`SORT … BY … ALPHA LIMIT … STORE` with equal texts, and `GEOSEARCHSTORE … ANY`, stored other members in the cluster than in Redis. The manual had a caveat.

## Cause

Redis passes these on as commands, and their results depend on its sorting routine and its order of search.

## Fix

In an import's block, a handler that had such a choice stores its result and then fails. So the command is named, the cluster counts the failure, and the exit code is 1. Data without ties still gives 0.
We went through the writing commands. The others with an open result are a geo search's `COUNT` that cuts through equal distances, `ZRANGESTORE … BYLEX` and `ZREMRANGEBYLEX` among differing scores, and scripts that Redis 6 sends whole.
Numeric `SORT` breaks ties by the elements, a stored `ALPHA` ignores the locale, and sums of scores are added in Redis's order.

| rejected | why |
| --- | --- |
| Copy Redis's choice | Without `LIMIT` it is that of the C library's `qsort`, and for a set it depends on a random seed. |
| Fetch the result from the source | The key may have changed again, and the manual's user may read no key. |
| Name every such command | Most have no ties, and were copied rightly. |

**Cost.** A followed `SORT … BY … ALPHA` sorts all its elements, even with `LIMIT`. Not measured.

## Test

- `tests/bugs/migration/followed_sort_differs.py`
- `commands::a_command_is_named_only_if_redis_leaves_its_result_open_for_the_data_that_it_met`

Each was seen to fail on 0.3.0. The Rust tests are in `crates/abreast/tests/migrate`.
