# B573: a stopped load gives advice that does not work

**Found by:** A tester of [the owners of keys](../decisions/import-owners.md). The advice came with that design.

## How it showed

A server's load stopped at a client's key, and said to delete that and run it again. That run was refused, for the first run's own keys.

## Cause

Loads and followers had one message. A second snapshot needs `--replace` once anybody else has written, as in 0.3.0.

## Fix

A load advises only `--replace`, and so does the manual. Letting the second run replace the first one's keys unasked would be possible, since the primary knows them.
It was not built: 0.3.0's manual and `an_unfinished_copy_of_a_server_is_replaced_only_if_nobody_else_has_written` require the refusal.

**Cost.** None.

## Test

`tests/bugs/migration/stopped_load_cannot_go_on.py`, which was seen to fail without the fix. It is the tester's script, changed to follow whichever advice it gets, and to time the client's write by a proxy.
