# B77: `backup` and `verify` could wait for ever

Found by the review of a240445.

## How it showed

Four scripts in `tests/bugs/`: the node that was asked froze (`backup_hangs_on_frozen_node.py`), another member's disk hung (`backup_hangs_on_other_nodes_disk.py`), a failover
cut the point (`verify_hangs_after_failover.py`), or a digest outlasted 64 slices of the scrub (`long_verify_never_ends.py`). The nightly service had no limit, so its timer never ran it again.

## Cause

A member that had once said that it was digesting at a position was waited for without end, whatever became of that. Only the 64 digests with the highest positions were announced.
The command line had no limit of its own.

## Fix

Each wait goes on only while something shows progress.

- The store lists the whole digests under way, each with a count that grows with its checkpoint and then with its own reading. A member whose count stands still for 60 s is left out. Two
  commands that overlap no longer hide each other's point.
- Whole digests are announced apart from slices.
- A point must commit ([B9](009-archive-lacks-a-write.md)), so one that is cut fails the command.
- The command line pings the node on a second connection, and fails after 30 s with no answer. TCP keepalive would not do: a frozen process's kernel answers it.
- Holding the checkpoint has a limit even if the node's own disk hangs, and the systemd unit has one of 23 hours.

## Test

`requests::tests::a_digest_is_waited_for_however_long_it_advances_and_no_longer`, `bulletin::tests::a_whole_digest_is_announced_however_many_slices_have_overtaken_it` and
`access::tests::a_long_request_is_waited_for_only_while_the_node_answers_pings`. Each fails with its part of the fix taken out. `underway::tests` has the counts.

## Cost

Bulletins carry two more lists (peer protocol 7). Both commands take two connections. A member is left out if its digest meets no live object, or its checkpoint waits for room, for a whole minute.

## What remains

If a firewall silently drops only the waiting connection in spite of the probes, and not the one with the pings, the command waits until the unit's limit.

## Attack

An independent review read the waits. Nodes probed a silent connection only after 300 s, so a firewall with a shorter memory would drop that of every long `backup`. They now probe after 30 s
(`node::tests::a_silent_connection_is_probed_within_a_minute`; no real firewall was staged). Sending empty lines from the command was tried and failed: after a read has timed out, the client library discards the next reply.

The digest now also counts its reading of every byte as progress. Only a scan in which no thread meets a live object for a minute is still taken for a hang, and then the command says so.
