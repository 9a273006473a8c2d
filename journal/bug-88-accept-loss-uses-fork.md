# B88: `accept-loss` can go on with a fork's data

## How it showed
The coordinator had forgotten an epoch, a fork's folder of that epoch took a member's place, and the other disk was lost. `status` said that the data could not be checked. `accept-loss` went on with it, and the fork's value was served.

## Cause
Without the epoch's id, that folder is like that of a member that was long away. This is what remains of B7.

## Fix
None. Refusing such data would bring B7 back. The id of a member's last start tells the two apart in B3, but a value that was made anew has forgotten that too, and here the data is all that there is.

## Test
`tests/bugs/accept_loss_uses_fork.py`, which is expected to fail.

## Cost
None, since it is open.
