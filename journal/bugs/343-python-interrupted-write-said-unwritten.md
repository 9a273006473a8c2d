# B343: an interrupted write committed, and its retry said that nothing was written

Found by a tester of clients, in the review of 0.3.0.

## How it showed

A signal handler's exception interrupted `execute` after the write had been sent. A second `execute`, during an outage, raised `Unavailable`, though the balance had gone from 100 to 70.

## Cause

A write counted as in doubt only after the package's own `UncertainWrite`.

## Fix

The burden of proof is reversed: a write is in doubt from before it is sent, and only a refusal takes that back. The block keeps this, and not its ticket, so it also holds with `once=False`.

## Test

`tests/bugs/clients/python_interrupted_write_said_unwritten.py`, and `test_an_interrupted_write_stays_uncertain` in the package's tests. Both fail on 0.3.0's package.

## On the way

Setting the flag on the ticket, as the find suggested, would have left the same false `Unavailable` with `once=False`.

## Cost

A write that is interrupted just before it is sent is called uncertain too.
