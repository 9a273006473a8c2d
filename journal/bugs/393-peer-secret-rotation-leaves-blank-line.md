# B393: the manual's rotation left a line that kept the old secret valid

Found by a tester of the operator's tasks, in the review of 0.3.0.

## How it showed

Removing the old secret left the empty line at the top. Every node refused the file, and one that restarted could not rejoin.

## Cause

Line breaks were trimmed only if there were two secrets.

## Fix

The file is split at empty lines, however many there are, and every part is trimmed. The untrimmed text is accepted too, since a node of 0.3.0 with the same file has only that.

## Test

`tests/bugs/operations/peer_secret_rotation_leaves_blank_line.py`, which fails on 0.3.0. `empty_lines_are_no_part_of_a_peer_secret` has more spellings.

## Cost

None.
