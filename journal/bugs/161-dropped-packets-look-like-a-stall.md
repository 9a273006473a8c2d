# B161: a client whose packets the kernel dropped is evicted as if it had stalled

Found by the script of [B67](067-budget-deadlock.md), which failed in a full run of the tests.

## How it showed

600 clients each pipelined four `SET`s of 1 MiB, and one was evicted. With six copies of the script at once, one to three were in every copy. 37dc8b3 has shown it too. Nothing deadlocks, and nothing is lost.

## Cause

A client that waits for memory is not read from, so its data fills the kernel's buffers. In those six runs the machine reached TCP's threshold for memory pressure, and each had over a hundred segments dropped, and 76 to 243 timeouts of retransmission.
The sender then backs off, for up to as long as it has waited. When its turn comes, half a request lies still for 3 s, which was the rule for eviction.

That is not the only way. In the one eviction that was traced, both ends' queues were empty for 3 s: the script's one thread had not come back to that socket.
Either way the client held 1 MiB of a reserve of 288, and the others needed only its turn.

## Fix

A client that stalls in its turn now loses the turn, at the moment when it used to be evicted, if it has just been kept waiting or keeps at most a sixteenth of the reserve. It is then a holder like any other: evicted at once if the next in the queue finds no room,
and otherwise in nobody's way. When it goes on it returns to the front, as holders always could.

A holder in nobody's way had 10 s if the queue stood still, and otherwise 30. Those now begin only after as long again as the node has kept it waiting, up to TCP's longest backoff of two minutes.

At first every stalled client lost only its turn. An idle block of 100 MiB then stayed, which failed `a_pipeline_is_answered_though_its_replies_would_not_fit_and_a_hog_is_idle`.
Bounding the receive buffers was not built. Most of the kernel's memory in these runs is the senders', and it would not have helped the traced client.
Nor may a client keep the turn for as long as it has waited: each of a queue of hogs would then hold up all the others for twice as long as the last.

## Test

`tests/bugs/memory/paused_sender_is_evicted.py` fails every time without the fix. Three tests at the end of `crates/budget/tests/budget.rs` have the rules, by a clock that they move.

`pipelined_large_writes_deadlock.py` must pass again, as it first was. Four copies at once lost a client in one of four runs before, and none in eight after, with up to 618 timeouts of retransmission in a run.
Its mode `stall` is gone. A second reader found it less strict than the original: it passed however many clients were refused or closed, which was part of B67, and even if the primary died.

## Cost

An idle client whose memory nobody needs keeps it for longer. One that stalls for 3 s while the reserve is full is still evicted, whatever the reason: the node cannot tell it from a hog.

## Attack

It held. A tester sent 384 large requests from clients that paused for up to 25 s. Six of those were evicted, and there was no wrong reply, hang or leak.
