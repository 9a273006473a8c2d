# B10: `accept-loss` named a position before which writes were lost

Found by the review of a240445.

## How it showed
`tests/bugs/data_loss/accept_loss_names_wrong_position.py`: it said "after position 1002", and the acknowledged writes 5 to 104 were gone.

## Cause
It named the end of the best log. That was a deposed primary's, and ended in a tail that never committed, at positions which a later primary had used for other writes.

## Fix
The coordinator's value keeps the last 64 floors, which say where each primary began. The position that is named is the log's end, or the
one before any later primary's first record, whichever is lower (`Config::whole_through`). For a log that is older than the floors on record,
it is what its node knows to be committed.

Naming only what is known to be committed would be true too, but after a restart that is the checkpoint, which may be far behind, and would overstate every loss.

## Test
`the_loss_that_is_named_begins_where_a_later_primary_did` in `crates/sim/tests/sim/losses.rs`, which loses a saved write on every seed with the old rule
(`Weakening::NameLogEnd`), and `a_log_is_whole_until_a_later_leader_began` in `replication/config.rs`.

## Cost
The coordinator's value gains `earlier_floors`, of up to about 4 KB. One without it still opens. `status --json` gains `loss_after`.

## Attack
A second `accept-loss` named too late a position. The first one's leader had saved its first record and never taken office, and then a node with a longer log came back.
The position was that node's, though the forced leader's log is the one kept. It is now no later than what the first kept.
`a_second_loss_is_named_by_the_log_that_is_kept_…` fails without that. In the mixed runs of [B2's attack](002-two-old-disks.md#attack), no write up to a named position was lost.
