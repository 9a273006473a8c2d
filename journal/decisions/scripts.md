# Lua scripts and functions

**Problem.** Of 23 ordinary Redis applications, no lock, rate limiter or job queue ran, mostly for want of `EVAL`. One gave a wrong answer:
django-redis's `incr` falls back on `GET` and `SET` when `EVAL` fails, and loses increments without an error.

Three properties of the server shaped the design. A job may run several times. A transaction locks the keys that it names, and touching another was a panic.
And a panic stops the node. The log holds final values, so scripts need not be deterministic.

All figures are from one 32-core machine at a load average of 100 to 210, from other work. Rates there vary several times over, so CPU time for each call says more.

## Undeclared keys

| option | outcome |
| --- | --- |
| Refuse them | Rules out every queue that names a job's key from an `INCR`. |
| A global lock | One script at a time, and every other writer waits. Not built. |
| Start again with the new key in the lock set | Built (`44cbf60`). For a script that adds a job under two undeclared keys, with 64 connections: 54 µs of CPU a call with pipelines and 151 without, against 30 and 95. Each key costs one more run. |
| **Lock the key's shard on the spot, and start again only if that takes over 0.2 ms** | Chosen. It is two-phase locking with a timeout in place of deadlock detection, which blocks already used for their hot keys. |

A slow script runs on a snapshot, is validated, and on a conflict runs again with its keys reserved. That second run may come to new keys.

| option | outcome |
| --- | --- |
| Reserve what the last run touched, and start again at each new key | Never finishes if the key is named from a counter that others raise between runs. |
| After a few runs, reserve everything | Finishes, but is a global lock for as long as a slow script runs. |
| Widen the reservation if nobody else has claimed the key | Waiting scripts have claimed the very keys that they saw on their snapshots, so the one that holds the counter would lose to those that wait for it. |
| **Widen it, and settle conflicts by age (wait-die)** | Chosen. Running claims wait only for younger running ones, and waiting claims hold nothing, so there is no cycle. The oldest never gives way. |

The first three were ruled out by those arguments, and not built.

## Read or write?

Most scripts have no flags. Treating them as writes would keep them off backups, make their replies wait for the commits of others, and refuse them on a full disk.
So a script starts as a read, and is started again at its first write. That would double the work before the write, so a cached script remembers that it has tried to write, and then starts as a write on the primary.

The runner makes the change, and not the script's host. In the first draft the host did. If that same attempt then ran out of CPU time, the next would have committed a write while the runner still took it for a read,
and a failover would have answered `TRYAGAIN` where `UNCERTAIN` is owed. That was found by reading, before it ran.

## The binding

We use `mlua-sys`, which is `mlua`'s own FFI layer and vendored Lua 5.1, under a safe interface of our own (`crates/script/src/vm`). `mlua`'s high-level interface was not built, for two reasons:
its memory limit is one fixed number, where ours must draw on the node's budget as the heap grows; and its errors reach Lua as userdata, where scripts expect strings and tables from `pcall`.
The price is about 700 lines that have `unsafe` in them.

Lua's source is not patched, as Redis's is, though [one macro is redefined](../bugs/260-script-overruns-cpu-limit.md). Reading its source turned up these, each of which has a test:

| hazard | answer |
| --- | --- |
| An error that is raised from the hook calls `xpcall`'s handler with the hook off, so the handler can loop for ever | A stop is raised as a failed allocation, which calls no handler. |
| `coroutine.resume` grows the other stack outside any protected call, and Lua exits the process if that fails | The stack is grown first, while allocations cannot fail. Two messages that Lua makes in such places are made in advance. (No test reaches the exit itself.) |
| One instruction can compare two strings of 100 MB, so a fixed count between looks at the clock bounds nothing | The count shrinks with the largest block that has been allocated. |
| Patterns, `table.sort`, `table.insert`, `string.rep`, `math.max` and the compiler loop in C | Patterns are rewritten. The others are guarded, or given a comparison in Lua, or fed in pieces. |
| `unpack`'s count overflows | A guard. |

A new state for each run would be the simplest isolation, but it has to open the libraries and compile the script each time, and an empty run takes 0.4 to 0.7 µs on a state that is kept. So each thread keeps one, behind read-only proxies.
`getfenv` and `setfenv` went, since a function's environment is a place to leave things for the next user. Redis 8.8 lacks them too.

## Functions

A library's local variables are state, and a run that is thrown away would change them. Each thread and node would have its own copy, too. So the library's top-level code runs before every call.

Locking the table of functions in every `FCALL` would be a global lock. A call reads the newest version without keeping the lock, so one that races with `FUNCTION LOAD REPLACE` may finish with the old code.

`FLUSHALL` must leave functions. Sparing some keys from a wipe would touch the table, replay, checkpoints and the engine. Instead the command reads the system tables and writes them again in its own record, which is why each is limited to 8 MiB.

## `EVALSHA` after a failover

| option | outcome |
| --- | --- |
| Each node has only its cache, as in Redis 7 | Libraries that send `EVAL` on `NOSCRIPT` recover. A program that loads once at its start does not, and nor does one that loads on the primary and reads from backups. Failovers are routine here. |
| Replicate every script that `EVAL` runs | A program that puts its arguments into the text would write each script to the log, and a read would become a write. |
| **Replicate what `SCRIPT LOAD` is given** | Chosen. Loading is how a client says that it will rely on the digest. A script that is already in the table costs no write. |

## Speed

The table is in `docs/scripting.md` of `28b61ec7`. The widest gap in CPU time was patterns, at 2 to 2.7 times Redis's. Alone on one thread, the best of 35 runs of that script took 75 µs. Keeping `gmatch`'s state in a native closure, and not in Lua, made it 61. Skipping the bytes at which no match can start, with some smaller savings in `gsub`, made it 56. On a node it then took 98 to 107 µs where it had taken 117 to 171. That is still 1.6 to 2.2 times Redis's, and the profile is flat.

Small scripts cost 1.5 to 2 times Redis's CPU time. With pipelines, those on separate keys ran at 1.4 to 2.4 times its rate in the quieter of two runs, and at 0.75 to 2.6 times in the busier.
A lone client's small writes ran at 0.49 to 0.74 of its rate. Ours waits for a backup's sync, and Redis's in that benchmark does not.
Scripts that all write one key hold its lock while Lua runs, and the other threads spin: 10 µs of CPU a call, against 3 in Redis, at about the same rate. Taking a hot key's lock only at the first call might help. It has not been tried.
