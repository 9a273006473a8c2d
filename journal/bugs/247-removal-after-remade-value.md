# B247: after the value is made anew, a removal can still leave one sound store

Found by the tester who attacked [B226](226-removal-leaves-one-store.md)'s fix. No write was lost.

## How it shows

n2 is down with a sound store, and n1's is suspect. The coordinator's value is made anew, and the loss accepted. `member remove n2` then goes through, 3 times in 3.
Only the primary has a sound store, as before the command, but n2 can no longer bring its own back as a member. Its folder is untouched.

## Cause

`can_spare` always lets a member go that has never started, so that a mistaken `member add` can be undone. It goes by the member's incarnation, and a new value has none for anybody.

## Why it stayed open at first

**No fix was tried.** Nothing in a new value tells the two kinds of member apart. Without the exemption, a member that was added by mistake could not be removed while no backup is fit, which may be when it is most in the way.

## Fix

`abreast recover` has replaced the recipe, and keeps which members have started: [the decision](../decisions/coordinator-recovery.md). From a folder with no copy of the value, it counts them all as started.

## Test

`tests/bugs/data_loss/removal_after_remade_value.py recover`. Without `recover` it follows the old recipe, and shows the bug as it was.

## A value that was made by the old recipe

The script had come to run only with `recover`. Run as it was, it still showed the bug, and values from 0.2's recipe must still work.
Such a value waits for all its members, so only an accepted loss can go on without one. That swap marks them all as having started, as `recover` does. A member that is added later is still known to be new.
A new cluster's value is left alone: it has only one member in its sync set. Both modes are cases, and the plain one failed without this. No format has changed.
The cost is that `finish-upgrade` waits until such a member has started or has been removed.
