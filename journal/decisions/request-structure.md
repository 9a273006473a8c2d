# The structure of a request, before the work on its speed

## The problem

Hundreds of fixes had each added a flag to a few central types, so rare features ran through the common path. A review counted the following.

- One "not now" was translated through four types, and some variants stood for other things: `Pause::Overload` also meant a lapsed lease and a clock in doubt.
- Decisions compared the texts of errors, and the session cut errors back out of its own output.
- A request's state lay in four structs, and was reset by hand. B611, B651, B672, B677 and B706 were state that lasted too long, or not long enough. So was [B725](../bugs/725-slow-write-with-ttl-is-late.md).
- Seven thread-locals carried an attempt's arguments and results.
- One function chose between locking and optimistic runs at every level.

A prototype had shown that flat steps, run against the stored bytes, save a fifth of the client threads' CPU. It was a second copy of 16 commands, because the first could not be made cheap in place.

## What was done

| before | now |
| --- | --- |
| four structs, reset by hand | `RequestState`, which is replaced whole at the answer. `HeldBack` keeps only what must outlast a refusal. |
| errors as text | `Refusal`. The runner returns it, and the session writes it last. So the cluster port and a blocked command can answer otherwise. |
| 17 kinds of pause | nine, of which one is `Wait { reason, wakes_on, deadline }` |
| `has_hung_up` and a lowered `max_wait` | `Side`: open, shut or deserted |
| seven thread-locals | `Attempt`, which is passed down; `Notes`, which the view keeps; and `Queueing`, for a slow write |
| `execute`, with an `IoMode` | `run_quickly` and `run_slowly` |
| eleven rare fields in every `Transaction` | one box, made when one of them is first changed |
| `View`, whose writes panicked by default | `Objects`, `Time`, `Keyspace` and `Writes`. A view that only reads has to say so. |

One behaviour was withdrawn. Every snapshot was given a callback, so that a `SCAN` cursor of 0.3 could go on in a database that had never moved ([B610](../bugs/610-old-cursor-starts-again.md)).
Such a scan now starts again once, which repeats keys and misses none. `has_seen_move` stays, since without it such a cursor could skip keys (B549).

## The cost

The common path is no slower. These are the client threads' microseconds for a write with its reads, by `scripts/bench-cpu.py`, in `quick` builds.
Each run had a primary and one backup with one client thread each, a fresh store, and 15,000 writes a second for 12 s. No answer was wrong.

| run | primary: 9608effa | now | backup: 9608effa | now |
| --- | --- | --- | --- | --- |
| 1 | 26.2 | 25.7 | 17.1 | 16.6 |
| 2 | 25.6 | 25.6 | 16.6 | 16.3 |
| 3 | 25.7 | 24.6 | 16.4 | 15.9 |
| 4 | 25.4 | 24.3 | 16.4 | 15.6 |

That is 0 to 5% less, and too little to claim. The machine was very busy, so the two builds ran at the same time on the same four cores, to meet the same neighbours.
At so low a rate the network's share is large, which dilutes any change. The newer build also had other changes to replication and the log. No release build or aged store was measured.

Counting instructions failed. Under callgrind a node crashes as it starts, where `rustix` looks for the kernel's `clock_gettime`. So does 9608effa.

## Options that lost

These were judged by reading, and not built.

| option | why not |
| --- | --- |
| Box a request's state, and make it at its first wait | `AT` and every script have some, so they would allocate. |
| Pass the commands' notes as an argument | It would change about 670 signatures. A view already lasts for just one run. The price is one more indirect call for each command and each lookup. |
| Leave every lost race to the slow path | A hot key's writers lose races for its lock all the time, and would each take a thread. The quick path still runs such a job again, twice at most. |
| Leave full disks to the slow path | A deletion would then take a thread and reserve its keys, which changes behaviour. They are one cold branch, in `full_disk.rs`. |
| Give read handlers a view with no `Writes` | A read in a transaction deletes the expired keys that it meets, so one handler needs both. A write to a snapshot still panics, in one place. |
| Make the background writers `Job`s | The three differ in what matters. The sweeper needs a `Transaction`, and raises its bounds only under locks. It and the deleter of flushed keys borrow from the trickle on a full disk. The last resort locks everything, and only if its dry run says so. `run_slowly` would need a flag for each. |

The statistics still read a reply's first word, to count errors by their code. A script can make up any code, so that is text by nature.

## What the speed work should do next

[One cheap path](one-cheap-path.md) says what became of the first two.

1. **Make the handlers generic over the view.** They take `&mut dyn View`, and so do the layouts, so nothing is inlined across that line. The table holds one function pointer for each command, and needs one for each kind of view.
   Start with `Head::load` and the layouts. Keep one `dyn` instance for the observer of notifications and imports.
2. **Let `quick::transact` take flat steps.** It needs only a lock set and something to run. `Block` now goes through its plan once for the locks, once for each stage and once more for the replies.
3. **Queue the waiters for a key.** `WakesOn::Seat` and `Queueing::may_wait` are the two ends to join: a reservation that is queued with a waker replaces `backoff.rs`, and most of `Tries`.

Still in the way:

- `Objects::read` lends its value to a `dyn FnMut`, which has to become generic too.
- `Context` is built and copied for each request, and again for each command of a block. It has the hash secret, and fields for full disks and scans.
- `Session::observe` reads the clock for each request.
- The budget is tracked by a thread-local, which every read and every command asks.
- `Transaction` still holds a whole `Reader`, whose mode is an `IoMode` and three options.
