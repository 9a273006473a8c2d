# B502: a starting node follows a lone peer whose two clocks have jumped

Found by reading, by the author of the fix of [B257](257-jump-while-log-is-ahead.md), and staged later.

## How it showed

Two nodes waited for `reset-clock`. One was killed, both clocks of the other jumped two hours, and the first started again. A key that had an hour to live was gone.
In the simulator it was enough to restart the right node of two that disagreed after such a jump.

## Cause

A node that starts with its wall clock behind the log takes its peer's steady clock. To that peer, the jump had looked like a stall.

## Fix

The peer is the one that knows of the leap. A node that is ahead of its wall clock keeps a second clock, without any step of over 0.1 s, until a peer's reading has borne those steps out.
When it hears a new process, it first gives up the steps that the other's wall clock, with its earlier correction, has not counted too. So a real stall still counts. A starting node follows nobody who has not heard it, so the order is sure.

| rejected | why |
| --- | --- |
| The starting node follows no peer that is ahead of its own wall clock | Two nodes that start some seconds apart would refuse deadlines until the reset. |
| Count no step until a peer bears it out | Every stall of the whole machine would lengthen all keys. |

**What no rule can see.** A lone peer whose two clocks *drift* ahead has made no step. That gives the same readings as a starting node whose wall clock was set back again while it was down, and that wall clock is already known to disagree with the log.

## Test

`tests/bugs/clock/lone_peers_jump_ends_keys.py`, and two tests at the end of the clock's `ahead_of_walls.rs`. All three failed before the fix.

## Cost

If the lone node did stall, and the starting node's wall clock was set back meanwhile, the stall does not count. No node was running then. No message or format has changed.
