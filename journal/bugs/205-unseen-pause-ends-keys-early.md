# B205: a pause that both clocks miss ends keys early

A trial of seeded schedules for [B188](188-restart-forgets-hidden-lag.md) showed it, and a second reader staged it on real nodes.

## How it showed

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

## The fix

The last remedy. A write that would set a deadline commits only if the clock has been *checked* since the request came. Otherwise it writes nothing, waits, and runs again.

- **Who checks.** Each stamp now repeats the receiver's last monotonic reading as it came, which shows that it was made after that moment. The echo would not do, since the peer runs it on through the pause.
- **One peer is enough if its time shows no lag** of over 0.1 s beyond the allowance, since either its clocks or the primary's are right. Its time is the earlier of its wall clock and the utmost that it tells, so a wall clock that is ahead seldom holds anything up.
- **If every answer shows a lag,** all peers with a vote must answer. The old rules then step or refuse, on readings that all came after the request. No rule that moves the clock has changed.
- **Heartbeats would take up to 0.1 s,** so a waiting request has each peer sent a question, one at a time. Questions and answers have no part in setting the clock: at thousands a second, the 5% of slewing would be rounded away, and a silent witness would count as gone too soon.
- **A pipeline shares checks.** A connection notes by when the bytes in its buffer had come, which are about 64 KiB at most. Since [B242](242-deadline-pipeline-crawls.md) those in a plain socket count too.

## What failed

At first a waiting write was refused as soon as the lease lapsed. Behind a round trip of 0.4 s the lease flickers, and 12 such writes of 43 were refused, against 2 of 77 before; B212's script could not set its scene.
Then it outlasted a lapse of up to 5 s, as a logged write does, and 1 of 40 was refused.

A tester found that this broke P78, which allows 3 s in all for a write that is then refused. Now the wait ends 3 s after the request came, and counts towards the waits for overload and for a clock that is held back.
Once a write has waited in vain, its connection's later ones are refused at once until a check comes, as under overload.

Earlier, the second remedy was tried as far as it is small: a primary that serves slews over a lag of up to 2 s. With the primary killed after its answer the lock still lasted 2.41 s, since the successor steps. It was not kept.

## What it cost

- A write that sets a deadline takes one more round trip to the quickest peer, and so does what is pipelined behind it. It runs twice, however large it is. Behind a round trip of 0.4 s it takes 0.85 s, not 0.42 s.
- On one overloaded machine, medians of three runs of `SET … EX`: one client went from 1,100 to 560 a second, 32 clients from 9,300 to 5,800, and eight pipelines of 64 from 43,000 to 35,000. Plain writes differed by less than the runs did. The photo workload sets such keys, and [stayed fresh](../measurements/cost-of-the-fixes.md#the-main-job) at 200,000 writes a second.
- A tester found that one connection therefore moved only 64 KiB of such writes for each round trip. At 40 ms, 300 values of 30 kB took 7.3 s, not 0.33 s, and with `CLIENT MAX-DELAY 1000` an idle node refused 241 of them.
  At 20 ms, 50,000 values of 100 bytes took 4.3 s, not 0.55 s. With two nodes, and the backup's time of day 0.3 s ahead, checks wait for heartbeats: the 300 values then took 7.0 s on a quick link, not 0.12 s.
  That is [B242](242-deadline-pipeline-crawls.md). The refusals are mended, and without TLS the 7.3 s are now 1.7 s. With TLS it is as slow as it was.
- If every quick peer's time shows a lag that the cluster's clock does not follow, it waits for heartbeats, or for the slowest peer.
- In what is left of B192, refusals begin about 1 s sooner, and the first one comes after a wait of 3 s. Its script now counts that wait: without it the refusals span 1.0 s, which is just its limit.
- A write with a deadline is refused if the lease lapses for 3 s, where a plain one that came with it waits 5 s for its commit.
- The stamp has a new field, and there are two new notes. The peer protocol is still 10, which was not released.

## Tests

`tests/bugs/clock/unseen_pause_ends_keys_early.py`, with and without `kill`: the lock of 3 s lasts 2.98 to 3.08 s. `check_of_clock_outlasts_lease.py` fails on the first form of the fix.
`check_of_clock_holds_write_too_long.py` fails on the second, with 5.07 s where it now takes 3.00 s. `a_write_is_held_for_three_seconds_in_all` in `runner.rs` adds up the waits.
`clock/agreement/tests/jumps/checks.rs` has 1,000 seeded pauses among two to five nodes with slow links, and shows that one slow, deaf or dead peer holds nothing up.

## Attack

In 84 unseen pauses on two to four nodes, no lock ended over 250 ms early. Of 147,000 operations under kills, cuts, handovers and half-closed connections, none was lost, doubled, reordered or hung.
TLS, and a shortage of memory during the wait, were not tried. The tester also found what the wait does to long pipelines, and to a client that hangs up without reading: B242 and [B243](243-hang-up-loses-deadline-write.md).
