# B205: a pause that both clocks miss ends keys early (open)

A trial of seeded schedules for [B188](bug-188-restart-forgets-hidden-lag.md) showed it, and a second reader staged it on real nodes.

## How it shows

The primary stands still for 0.6 s, and neither of its clocks counts that. A request for a lock of 3 s waits in its socket. The lock had a second holder after 2.41 s, which breaks P30.
With no slow link it is a race between the request and the backups' heartbeats, which the request won 2 times in 3. The build before B188's fix does the same.
If the time of day counts the pause, the lock lasts 3.16 s.

## Cause

The primary wakes with a lease that seems good, and sets the deadline by a clock that is 0.6 s behind. The heartbeats then show the pause, and the clock steps.
The key is short by the pause. By reading, that is about 0.9 s at most, since a longer one brings an election and the write is not saved. While etcd is down there is no such bound.

## Why no rule for the clock can mend it

Take two executions that are the same until the primary hears a heartbeat at time *t*. In the first, a request comes at once. In the second the machine stands still for *p*, and the request is sent as it goes on.
The primary's clocks and inputs are the same in both, so if it does not wait for a peer it logs the same deadline. The key must last *p* longer in the second. That leaves four remedies.

| remedy | what it costs |
| --- | --- |
| add the longest pause, less 0.25 s, to every time to live | Every key lasts 0.65 s too long on a healthy cluster, and no sum is enough while etcd is down. |
| never step over the pause | Keys that were set before it last too long, and deadlines are refused for up to twenty times the pause. Every successor must do the same, also after all nodes restart, so the lag would have to be saved. |
| answer `-UNCERTAIN` if the pause has shown by the commit | Nobody is told that they have the lock. But the key is logged, can be read, and still ends early. |
| set no deadline until peers have answered a message that was sent after the request came | It would mend it. Every write with a time to live takes a second round trip, or waits 50 ms for a heartbeat, and so does all that is pipelined behind it. |

So a fix is possible, but only by changing how every such write is served. **The last remedy was not tried.** It needs a new wait in the server and a new rule for a peer that answers with a wrong clock,
and there was no time left to attack those. Each earlier change to the clock had brought new bugs.

## What was tried

The second remedy, as far as it is small: a primary that serves slews over a lag of up to 2 s, and does not step. The lock then lasted 2.87 s.
But with the primary killed after its answer it still lasted 2.41 s, since the successor steps. Six of the clock's unit tests failed too, and the rest had not all ended after five minutes. It was not kept.

## Test

`tests/bugs/unseen_pause_ends_keys_early.py` is expected to fail. Its mode `kill` is the case that the attempt failed.
