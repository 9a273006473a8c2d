# B412: `status` could not read the report of a node of 0.2

Found by a tester of the operator's tools, on 0.3.0.

## How it showed

Between steps 3 and 4 of the upgrade it failed with ``missing field `most_runs` ``.

## Cause

The store's figures had gained fields without defaults.

## Fix

They all have one, and the manual's rules for changing a format have a row for the report.

## Test

`the_report_of_a_node_of_0_2_can_be_read`, with a report that the real 0.2.0 gave.

## Cost

None.
