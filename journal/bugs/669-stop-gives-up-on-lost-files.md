# B669: a clean stop gave up on files that only the process still had, and exited with 0

A lead of a tester of the fixes to lost files, who saw it in one run of two.

## How it showed

The logs of all nodes were truncated, and the nodes got SIGTERM. All exited with 0, and the writes since the last checkpoint were lost.

## Cause

A stop waited 3 s for the checkpoint past the hole. The same mistake was in two more places. With no primary nobody marked that checkpoint. And the whole stop was limited to 20 s, which cut off the copy of a large deleted pool.

## Fix

Once replication has stopped and replay is done, the node finishes the checkpoint, or takes one of its own. That cannot race with a direct replay any more.
The limit of 20 s begins again whenever that checkpoint or a copy has advanced. If the folder is still unfit, as on a full disk, the node says so and exits with 1.

## Test

`stop_gives_up_on_lost_files.py` with `slow`, `alone`, `pool` and `full`. All four failed on the build before.

## Cost

Such a stop takes as long as the work does, and a supervisor may kill the node first. A checkpoint of the node's own has no digest to compare.
