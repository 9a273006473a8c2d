# B80: one changed byte in `node.json` discarded the store and the log

Found by reading, in the work on B5.

## How it showed

By reading, while looking for other ways into B5. The test below then showed it: with one bit of the label changed, a start set all the node's data aside,
though that may be the only other copy of the newest writes.

## Cause

A damaged label was taken for a missing one, and data with no owner may be another cluster's.

## Fix

The label has the owner and the hash secret twice each, in full and as a checksum, and a start knows what it should say. If one form of each is still there,
the folder is this member's. The start then copies the damaged label to `kept/`, and writes it anew. The data is checked against the epochs' ids, as at any start.

## Test

`crash_tests::folder::no_changed_byte_in_the_label_costs_the_data` changes every byte in turn, crashes the repair at every step, and tries another member on the folder. It fails without the fix.

## Cost

None is known. No format changes.

## What remains

If `seen.json` is gone too, or this version has never run on the folder, nothing shows whose the data is, and it goes to `kept/`. The node then counts as having lost it.

## Attack
A label that was missing or wholly spoilt still cost the data. `seen.json` now has the label's checksum, and is as good a witness. `a_label_that_is_gone_costs_no_data_of_a_node_that_has_run` fails without that.
