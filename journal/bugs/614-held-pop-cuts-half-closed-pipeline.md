# B614: a half-closed pipeline is cut off at a pop that need not block

Found by a review of the edits to tests and promises. It is mended. It was the price of the fixes of [B537](537-locked-pop-serves-closed-worker.md) and [B603](603-pop-behind-wait.md).

## How it showed

A client sent `RPUSH`, a `WAIT` of 1 s, `BLPOP` and `SET`, and closed its sending side. It got two replies, and the end of the connection. Q7 promises four.

## Cause

P172 promises that a client which has closed takes nothing. Both clients send the same bytes and the same FIN. After a wait of 0.5 s the node takes either for gone, since the other mistake loses a job.

## Fix

The pop gets `-UNBLOCKED` and takes nothing, and the requests behind it run. So no job is lost, and a client that is still there has a reply to every request.
A pop that was held through a lapse of the lease follows the same rule, where it used to close the connection.

The pop now runs first, and is refused only if it has found an element. One that finds none has to wait, and that still ends the pipeline, as it does in Redis.
Going on there too would be one rule fewer, but a worker that was killed in `BLPOP go 0` would then run whatever it had sent behind that.

The price is that a request which counts on the pop runs without it, as it does behind any other refusal.

No fix lets the pop succeed and keeps both promises. Only a byte that is sent tells the two apart, by drawing a reset from a closed socket. These were worked out, and not built:

| probe | why not |
| --- | --- |
| a keep-alive | The kernel answers it for a closed socket too, for a minute. |
| an urgent byte, or the reply's first | A proxy acknowledges it for a client that has gone, and the manual recommends one. The first byte also depends on whether the pop commits. |
| pop, and put the job back at a reset | Others have seen the list without it, and a client that did read the job can cause a reset too. |

The cheapest probe was built: if an earlier reply is still unsent, send it, wait 0.2 s for a reset, and then pop. This bug's script passed, and so did those of B537 and B603.
Ten workers then sent a write, `WAIT` and `BLPOP`, and closed. Connected directly they took nothing. Through HAProxy in TCP mode, and through a plain relay, **all ten jobs were lost**, where now none is. So the attempt was dropped.

## Test

`tests/bugs/queues/held_pop_cuts_half_closed_pipeline.py`, which fails on the build before.
