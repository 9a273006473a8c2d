# What was simplified for 0.3, and what was left

**Problem.** Much was added after [the last review](structure.md). The source was searched again for repeated lines, import circles, unused items and outdated comments.
Only moves and merges that change no behaviour were made, so none was timed.

## Repeated code

| where | outcome |
| --- | --- |
| Four test harnesses started `redis-server` | One crate, `test-redis`. It waits for a Unix socket in the server's own folder, so another test's server on the same port cannot pass for it. |
| `LMPOP` and `ZMPOP` | One function. |
| `Snapshot`, `Transaction` and the other views | Left. They share the signatures of `View`, and one-line calls to `Reader`, which has the logic. A macro would only hide them. |
| The scripts in `tests/bugs`, which have most of the tree's repeated lines | Left. An edited fault test has to be shown to fail on a build with its bug, which would take a build for each script. |

## Import circles

Ten of 19 were broken by moving a type, a constant or a function. These remain:

| circle | why |
| --- | --- |
| `replication`'s `Peer`, `sim`'s `World`, `server`'s `Client`, `cluster`'s `Shared` and driver, Python's `Cluster` and `Session` | One type owns the parts, and each part's file also has code that works on the whole. Separating those would spread each topic over two files. |
| `script` | Lua's state points to the current run, which holds the libraries' state. |
| `commands`' notifications, `engine`'s block and record, `bench`'s data set, `server`'s output and runner | Several names tie each, and no small move ends it. |

## Unused things

A search by name found one unused dependency, and no public item or script that nothing refers to. Such a search misses an item that shares its name with one in use.

## A limit on operators' commands in the log

Each `FLUSHDB` wrote a line, so a client that flushed in a loop could fill the log's disk. These lines now have the limit of `redis.log`, 100 a second.
One limit for all would let a flood of flushes hide a `CONFIG SET`, so each command's name has its own. Its subcommands share that. The next line after a flood says how many were dropped.
