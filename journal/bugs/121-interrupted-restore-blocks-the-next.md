# B121: an interrupted restore made every later one refuse

Found by a tester of the operator's tools.

## How it showed

After a signal during the copy, `restore` said "the data folder is not empty", also when `ls` showed nothing.

## Cause

The half of a copy lay under a hidden name, and only the end of the process's own work removed it.

## Fix

`restore` deletes a folder with such a name once it holds the lock. Anything else is still refused, and is now named.

## Test

`tests/bugs/data_loss/interrupted_restore_blocks_the_next.py`, which fails without the fix.

## Cost

None.

## Attack

A tester killed `restore` at 100 random moments and ran it again. 97 then succeeded, and two had already made the cluster. All of those served the data.
One was killed between the end of the copy and the making of the cluster. That folder is still refused, with the name of an entry, and has to be emptied by hand.
