# B576: the Python package disowns its cluster after a change of `--sentinel-name`

Found by a tester of the fixes to connections.

## How it showed

After a rolling change of the name, every request raised `Unavailable`.

## Cause

B513's fix compared the name even where the id had matched.

## Fix

The name is compared only for a node that shows no id. An error that most nodes give, such as for `db=99`, is also raised at once again.

## Test

`tests/bugs/clients/python_disowns_renamed_cluster.py`. Its finder saw it fail on the build before the fix.

## Cost

None.
