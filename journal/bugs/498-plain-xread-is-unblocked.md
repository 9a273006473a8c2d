# B498: `XREAD` without `BLOCK` is ended like a blocked command

Found by a tester of the fixes for blocking commands, as a lead that was seen once.

## How it showed

On a primary that had lost its backups, a plain `XREAD` or `XREADGROUP` got `-UNBLOCKED` and a closed connection. 0.3.0 gave `-MASTERDOWN` or `-NOREPLICAS`, which clients retry, and the cluster port turns into a redirection.

## Cause

The rule that holds a blocking command through a lapse of the lease went by the command's flag. These two have the flag whether or not they are sent with `BLOCK`.

## Fix

`Command::would_wait` looks at the words, with the walk over the options that also finds the keys.

## Test

`tests/bugs/queues/plain_xread_is_unblocked.py`, which fails on the build before the fix. Its stream, group and consumer are all named `block`.

## Cost

None.
