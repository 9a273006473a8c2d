# B41: two backups that were cut off sent clients to an old primary

Found by the review of a240445.

## How it showed

With the peer links split two and two, and a switchover on the primary's side, the Python package could write nothing
(`tests/bugs/clients/cut_off_pair_misdirects_clients.py`).

## Cause

A node counted as cut off only if it heard nobody, so each of the pair went on naming the last primary that it had seen.
The Python package doubted the node that was named, and then asked the same informant again.

## Fix

A node that knows of no working primary gives a bare address only if it hears enough members to elect one: all but one.
Otherwise it answers nil, which sends every Sentinel client to the next node. Where it must name somebody, it prefers the
coordinator's leader to the last primary that it saw. The Python package asks an informant last once its primary has declined.

## Test

`two_nodes_that_hear_only_each_other_name_no_primary` in `contract/sentinel.rs`, and
`test_a_node_that_names_the_wrong_primary_is_not_believed_for_ever` in the Python package. Each fails without its half of the fix.
The first failed once with the fix too: it killed a backup 20 ms before the primary. A primary drops a backup that hangs up from the sync set at once, so the other two rightly elected one.
It now waits for the whole sync set, pauses that backup, and asserts the same. An independent review staged both scenes, and found it as strict.
The coordinator fails between the pause and the kill, so that no stall there can change the sync set. It passed with a stall of 3 s put in, and still fails without the fix.

## Cost

With two members away, an election of over 0.9 s gives clients nil where they got the old primary's address.

## Attack

Read for clusters of two to five nodes and for partial cuts, and its script was run again. Nothing was found. No other scene was staged.

## A gap in the script
It passed on a240445 once the Python package was mended, since it judged only the package's write. It now also fails if a node names the old primary, as two do on a240445.
