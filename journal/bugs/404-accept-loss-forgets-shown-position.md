# B404: `accept-loss --yes` gave up writes that the step before had promised to keep

Found by a tester of the operator's tools, on 0.3.0.

## How it showed

Step 2 of the runbook printed position 505. The node with that log was then paused. Step 3 exited with 0, and 500 acknowledged writes below that position were lost.

## Cause

The run with `--yes` fetched a new report, and sent its position as the one that the operator had been shown.

## Fix

The run without `--yes` tells the node what it has shown, and the node accepts no greater loss until it shows another, or a leader takes office.
That run also prints `--yes --after POSITION`, which the runbook uses, and which holds even if the node restarts or another is asked.

## Rejected

Refusing `--yes` without `--after`. It would break every script that follows the manual of 0.3.

## Test

`accept_loss_forgets_shown_position.py`, with `--after` and, as `bare`, without.

## Cost

One more subcommand, `ABREAST LOSS-SHOWN`. `--yes` alone, on a node that has restarted since step 2, still takes the position of that moment.
