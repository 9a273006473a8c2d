# B567: the Python package fails requests when one node has too many clients

Found by a tester of the fixes to connections.

## How it showed

A pooled connection was opened again to a backup at `--max-clients`. Half of all reads raised that error, and asked no other node.

## Cause

B514's fix changed how a connection parses errors for good, so a later login's refusal lost its class.

## Fix

The change is undone before each login.

## Test

`tests/bugs/clients/python_full_node_fails_requests.py`. Its finder saw it fail on the build with that fix.

## Cost

None.
