# B541: Ctrl-Z fails an import that reads key by key

**Found by:** A tester of import's fixes, who saw it once on 0.3.0, and left it as a lead.

## How it showed

After SIGSTOP and SIGCONT the import exited with 1 and "Interrupted system call". Nothing had been written.

## Cause

Linux interrupts a read that has a time limit when its process is continued. The client library then skips a reply, so the pipeline cannot go on.

## Fix

The source is read again from the start, on a new connection. Going on within a page was rejected, since some of its keys are already in the file.

**Cost.** The time of the first reading. What cannot be copied may be named twice.

## Test

`tests/bugs/migration/pause_fails_key_by_key.py`, which was seen to fail without the fix.
