# B67: the budget deadlocked on pipelined large writes

Found by the review of a240445.

## How it showed

`tests/bugs/memory/pipelined_large_writes_deadlock.py`: 600 clients that each pipelined four `SET`s of 1 MiB got no reply for 30 s.

## Cause

A turn ended with its request, while the input buffer stayed in the reserve. Its owner then queued behind a client that needed that memory.

## Fix

The invariant, asserted in `Queue::has_turn`: nobody waits for its turn while it holds any of the reserve.

- A connection keeps its turn until what it has in the reserve will come back without its drawing more. It then runs nothing until that is back.
- On the reserve it reads at most 16 KiB past its request, so that its buffer can be freed.
- One that needs more after all returns to the front of the queue, and is the one to be evicted if there is no room.
- A wait ends after 30 s in which nobody got a turn, or five minutes, where it used to end after 30 s in any case.

With only that, the script still lost up to 8 clients on a busy machine: its one thread left sockets alone for over a second, and they were evicted
as idle. Now a holder in the shared pool has 10 s, and one in the reserve 3 s. A holder could also creep from the reserve into the shared pool, by
growing and shrinking in turn, and so lose its turn. Growth now goes to the reserve first.

`large_holders_leave_room_for_modest_ones_and_small_ones_need_none` again requires room for 28 large holders and then 8 MiB of modest ones.
It once also required that a 29th be refused. Keeping large holders to half of the shared pool was tried for that, and undone: it evicted clients
that do no harm, and failed `clients_that_do_not_read_hold_up_nobody_and_lose_nothing`.

## Test

`many_clients_that_pipeline_large_writes_only_wait` in `crates/abreast/tests/contract/answers.rs`, which fails without the fix.
`crates/budget/tests/orders.rs` runs up to 60 model clients in 200 random orders.

## Cost

An idle hog keeps others waiting for 3 s, not 1 s. A client that is in the middle of a pipeline keeps the turn until its large reply is sent. Speed was not measured.

## Attack

Thirty clients that sent `GET`s of 20 to 40 MB and `ECHO`s of 10 to 20 MB in redis-py's pieces, with pauses of up to 50 ms, and twenty that sent more only after their large reply had been made, were all answered. It held.

`large_holders_leave_room…` is stricter than it was in a240445, and is still not as strict as before c4d6eaa. Its 28 large holders stop by themselves. Left to go on, they leave the modest ones only as much as one of them holds, not 8 MiB.
The modest ones then queue, where they used to be refused, so that costs time and no answers.
