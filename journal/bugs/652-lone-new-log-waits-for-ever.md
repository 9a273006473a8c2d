# B652: on a lone node with a new log, accept-loss says to wait for a search that cannot end

Found by a tester of the second fix of [B584](584-new-log-is-given-up.md), which caused it. No release had that fix.

## How it showed

A backup began its log anew, both other nodes were lost, and it restarted. `accept-loss` offered to lose everything, though the node's old store was sound up to position 1002.
With `--yes` it said that the nodes were still looking for sound copies of damaged log. Nothing was damaged, and waiting cannot help.

Once an empty second node ran, the first went back to its store, restarted, and forgot the command. A second `accept-loss` kept position 1002.

## Cause

The driver's `should_await_others` holds up the way back, and the machine does not know. Its `is_stranded_in_vain` stays true, and so does `is_search_awaited`.

## Fix

Such a node goes back when a loss is accepted, alone or not, and at no other time. That mends [B653](653-new-log-given-up-in-company.md) too.

- Each node reports whether it has been told to accept a loss, and where it would go back to.
- The offer counts that old log. If less of it comes back, the command is refused as a greater loss than was shown.
- The restart may outlast the command, or make the node forget it. So the tool waits for the node, and repeats the same offer once. Saving the acceptance on disk was rejected: it would outlive the situation that the operator had seen.

## Test

`tests/bugs/disk_space/lone_new_log_waits_for_ever.py`, also with `other` and `running control`. It now requires the right offer too, and that one command brings the old keys back.
The plain case fails on the build before. The other two guard the ways that the fix has changed. In the simulator: `a_loss_that_any_node_accepts_keeps_the_store_behind_a_new_log_as_was_shown`.

## Cost

Two fields in `Report` and one in the status, which 0.3 ignores. No stored format has changed. A node of 0.3 does not pass an acceptance on, so in this state `accept-loss` must be given to an upgraded one.
