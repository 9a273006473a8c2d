# B685: just after the clocks are corrected, `reset-clock` does nothing

Found by `pending_entries_go_on_ageing_through_a_reset`, which failed in up to a third of its runs.

## How it showed

`status` advised a reset. `reset-clock` then said that the cluster's clock was not ahead, and exited with 0. The cluster stayed a day ahead.

## Cause

`status` asks each node for its own skew. The reset went by the last readings that the primary had of its peers, which are up to a heartbeat and a link's delay old. A dump of its state in a failed run had both peers a day ahead, as of 20 ms before.

## Fix

A reset first waits until every peer with a vote has answered a message from after the request. Older readings bound nothing after 2 s, so it waits no longer than that.

An earlier try blamed the test, and made it wait for the advice. That changed nothing, since the advice comes from the same skews that it already waited for. The test asserts the advice at once again.

## Test

`tests/bugs/clock/prompt_reset_clock_does_nothing.py`, which showed it in 5 runs of 5 before the fix.

## Cost

A reset takes up to two heartbeats and a round trip longer.
