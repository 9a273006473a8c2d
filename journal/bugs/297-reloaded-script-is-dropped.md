# B297: a script that had just been loaded again was gone after a failover

Found by the tester who checked a record of requests against the promises, in the review of 0.3.0.

## How it showed

Load A, 8.3 MB of others, A again and 200 KB more. The next primary answered `NOSCRIPT`.

## Cause

A script that was in the table kept its old place in the queue.

## Fix

A repeated load stores the script's new age. When such a script reaches the front of the queue, the whole queue is sorted by age.

## Test

`tests/bugs/scripting/reloaded_script_is_dropped.py`, and `scripts_make_way_in_the_order_of_their_last_loads` in `crates/abreast/tests/scripts`. Both fail on 0.3.0.

## On the way

| option | why not |
| --- | --- |
| Leave a gap in the queue | 0.3.0 stops dropping scripts at a gap, so after a roll-back the table would have no bound. |
| Close the gap at once | One load could write 30,000 entries. |
| Move it only from the older half | That halves the promise. |

## Cost

A repeated `SCRIPT LOAD` is a small record, unless that script was the last to be loaded. On a nearly full disk it is still answered without a write, and so keeps its old place.
