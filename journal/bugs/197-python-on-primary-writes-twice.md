# B197: the Python package could apply a write twice, if its name and key were one argument

Found by a tester of the clients.

## How it showed

A block with `execute_command("INCR views")` was run with `on_primary=True`, and the primary's lease lapsed while it ran. One call added 2, with no error, 3 times in 3.

## Cause

redis-py splits a first argument into words, but the package looked up the whole of it, and so took the block for one that writes nothing. Such a block gets a `ROLE` ([B17](017-python-on-primary.md)), and is sent again if that does not say `master`.

## Fix

Flags are looked up by the first word. So `"GET k"` now goes to a backup, like any read.

## Test

`test_a_write_is_known_by_the_first_word_of_its_name` in the package's tests, and `tests/bugs/clients/python_on_primary_writes_twice.py`. Both fail without the fix.

## Cost

None.

## Attack

A tester tried 20 odd names, and found nothing. The commands that are flagged as writes are those that a backup refuses.
