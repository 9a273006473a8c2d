# B222: after a node has gone back to its store, there is no primary until it has a copy

Found by a tester of the fix for [B196](196-search-strands-sound-store.md), which caused it.

## How it shows

A record was in neither log, so n0 began its log anew at the end of n1's. n1 was primary, and n0 saved its writes while a copy was on its way.
The power failed, and n1 started 8 s after n0, which had gone back to its own store by then. There was no primary until the copy was let through. With a large store that takes hours, and on a full disk it lasts until room is made.
Nothing was lost. If n1 is 2 s late, or without that fix, the cluster serves at once. It breaks P43 and P120.

`status` misleads meanwhile: it says that n1's log has not been reaching the others, and asks whether it can open connections.

In one random run, n1 had lost data too, and both logs ended at the same record. n0's loss had been undone, but going back made it count as damaged again. The cluster needed `accept-loss`, which lost nothing.

## Cause

By reading: n1 has lost nothing, so it is elected, and n0 searches only while no election is possible. Nor would a search help, since it begins a log anew only for a record beyond the other node's end.
So n0's log stays set aside. n1's does not reach back to n0's store, and n1 cannot take office without a backup ([B102](102-no-store-no-writes.md)).

## What was tried

- Going back only once `accept-loss` has been given was built, as one more condition in `should_go_back`. Both stories with `strand_a_store` failed. One only expects the node to go back unasked, but in the other the cluster never recovers:
  the command may be given on any node, and the stranded one does not hear of it. That needs a new field in the reports, and the command would name position 0 until the node had gone back.
- Searching while a leader cannot take office, and beginning anew at any record that the leader's log holds, looks right but was not built. It changes when a node gives up its log, now during an election, and there was no time left to have it attacked.

The fix of B196 stays, since an outage does less harm than an emptied database.

## Test

`tests/bugs/log_repair/search_strands_sound_store.py late` failed 8 times in 8, and passes on a build from before that fix.

## Fix

[B102's second fix](102-no-store-no-writes.md#a-second-fix-a-log-begun-anew) mends it. n1 is elected and gets no lease, so after 2 s n0 begins its log anew, and n1 takes office. The script fails on the build before, and passes.
