# B260: a script can overrun the CPU limit inside one instruction

Found by reading Lua's source for loops that neither allocate nor call the hook.

## How it shows

Lua 5.1 hashes a number with no secret, modulo one less than the table's size. So keys can be chosen that are spread out at one size, and all in one chain at the next.
Adding them is cheap. The instruction that doubles the table then moves them all, in time that grows with the square of their number. With 131,073 keys and a limit of 1 s, the answer came after 19 s. Four times the keys would take five minutes.

Keys that collide at every size are no such problem, since adding them costs as much, and the hook sees that.
The first attempt, on a thread that serves other clients, is stopped after 5 ms, which leaves too few keys to matter. So the overrun happens on the script's own thread.

## Fix

Nothing of ours ran during the move, so it took a change to Lua. Redis has the same hash, and serves nobody meanwhile.

| option | outcome |
| --- | --- |
| A secret in the hash of numbers | `pairs` would go in another order than in Redis, and strings can be made to collide in a table that shrinks. |
| Raise the stop from within `resize` | The table's old slots would leak. |
| Keep a patched copy of Lua | 17,000 lines for the sake of one. |
| **Redefine the macro by which `resize` moves an entry** | Chosen. [A header](../../crates/script/src/vm/resize.h) has it ask the meter first. After a stop the other entries are dropped, and so is the whole state. |

## Test

`tests/bugs/clients/script_overruns_cpu_limit.py`.
