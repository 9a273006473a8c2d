# B228: an interrupted copy left a key that lasted for ever

Found by a tester of the operator's tools, and by one of the clients.

## How it showed

`scripts/copy-keys.py` was cut short and run again, as it says it may be. A key that had expired at the source meanwhile was at the target, with no deadline.

## Cause

The script sent the deadline after the value or the last members. The second run did not meet the key, so it did not replace it.

## Fix

Every write is one block with the key's `PEXPIREAT`. A key whose deadline passes during its copy is deleted by each such block.

## Test

`tests/bugs/clients/interrupted_copy_loses_deadline.py` cuts the target's connection after each request in turn, for a string and for a list of several batches. It fails without the fix.

## Cost

Two or three more commands for each write, and one round trip less for a key with a deadline.

## Attack

It held with collections of 60,000 members, deadlines that passed in mid-copy, reruns, and values near 64 MiB.

## Since then

`abreast import` has replaced the script. Each of its blocks sets the deadline of every key that it writes, and the test now cuts that at each request.
