# B398: a killed restore refused its own draft

Found by a tester of deployments, in the review of 0.3.0.

## How it showed

A restore was killed while it synced `node.new`. The next run said that the folder was not empty.

## Cause

The list of what a restore may leave behind lacked that draft.

## Fix

It has it.

## Test

`a_restore_that_was_killed_before_it_had_labelled_the_folder_can_be_run_again` kills it at every operation. Also `killed_restore_refuses_its_draft.py`.

## Cost

None.
