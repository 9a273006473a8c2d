# B406: `recover` took the founding members from the configuration file

Found by a tester of the operator's tools, on 0.3.0.

## How it showed

A cluster of 0.2 had grown from two members to four, and lost its metadata. `recover` succeeded with the two founders, which then served without 100 writes that only the others had.

## Cause

Folders of 0.2 have no copy of the metadata, so `recover` needs `--members`. The configuration file supplied the list that was written for `init`.

## Fix

`recover` takes `--members` only from its command line. A list that the operator gives is still believed, since such folders have nothing to check it against.

## Test

`a_folder_without_a_sound_copy_of_the_value_needs_the_list_of_members`. The tester's script needs the program of 0.2, so it is not in the suite.

## Cost

`recover` does not read `ABREAST_MEMBERS`.
