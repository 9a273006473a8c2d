# B635: a node whose data has just gone wrong exports it with exit code 0

**Found by:** A tester of the operator's tools left it as a lead, which a fixer reproduced. By reading, 0.3.0 has it too.

## How it showed

A value was changed in a backup's memory. `abreast export` on that backup wrote the wrong value, and exited with 0.

## Cause

An export has every node digest its data, but sent the file without waiting for the results.

## Fix

It waits for them, as an archive does. If any differ, the node needs the digest of the primary and of one more member, which may be itself. Unlike an archive, it goes on if there is nobody to compare with, since an export may be the only way to get the data out.

**Cost.** An export begins only once the slowest member that is up has read all its data, and 3 s later while a member is down or frozen. That was 3.3 to 4.1 s for one key, against 0.1 s with all members up.

## Test

`tests/bugs/migration/wrong_node_exports.py`, which was seen to fail without the fix.
