# B442: a follower that worked off a burst kept leaving its healthy node for silent ones

Found by the tester of the fixes for disks and archives. The fix of B333 caused it, and no release has it.

## How it showed

On links of 4 MB/s with one frozen backup, 120 MB took 32 s, where 0.3.0 took 22. Through a tunnel to one node, 60 MB took 44 s against 13.

## Cause

Any burst above the follower's own link makes its node look slow. It then dropped a good connection, and lost 5 s on each address that did not answer.

## Fix

For mere slowness it goes on fetching, while another thread looks for a node that lets it in. Only then does it change, and the old node is the next in line.

## Rejected

Staying with any node that does not lag. One bad link would keep the follower behind for good.

## Test

`follower_wastes_time_on_dead_member.py`, also with `tunnel`.

## Cost

None.
