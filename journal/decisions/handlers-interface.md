# The command table and the handlers' interface

**Decision: one table says everything about a command. A handler gets its keys as hashed handles and a context, borrows stored bytes through closures, and gives new values in parts. Packed collections are still copied once when they are edited or read by range.**

**Problem.** About 130 commands were to be added while the request path under them was rebuilt, by different people. Two things would have made each command be written twice.

- Nine files of the server matched command names as strings, and the table could not say where the keys of `EVAL`, `BLPOP` or `XREAD` are.
- The view took keys as bytes and copied values out. So no store could avoid hashing a key at every call, or copying a header at every layer. Single-stepping had counted 19 hashes for a write.

## The table

A row has flags, a key specification, and either a handler or a `ServerCommand` that the server matches on. Subcommands are rows too, so `CLIENT LIST` needs an administrator because its row says so.

| option for the server's own commands | why not |
| --- | --- |
| A second table in the server, with function pointers | `COMMAND`, the reference page and scripts would each need both tables. |
| A table that is generic over the server's handler type | The commands' tests would need a server. |
| **An enum in the one table** | Chosen. |

A key function returns two ranges of places, and not the keys. That is enough for every Redis 7.0 command, and a place is what the kept hashes are indexed by.

Clients can see two changes. `COMMAND` lists subcommands and more flags. A subcommand with the wrong number of arguments gets that error before `NOPERM`, as in Redis.

## Handles

Prefetching already hashed every key of a group as it was parsed. The hashes now stay beside the arguments' places, in the input and in a block's queue, and `args.key(n)` picks one up.
Locking, reading and writing all take the hashed key. A key is hashed again only if it is past the 128th argument, in a request of over 1,024 arguments or a block of over 1 MiB, watched, named by a script, or validated on the slow path.
Members are still hashed for each lookup and each write, inside the layouts.

A wrong hash would lose a key silently, so the model view that all the commands' tests use checks every hash. The secret cannot change while a process lives. The database can, so a command with `CHANGES_CONTEXT` ends its group.

The fifteen commands that can have millions of arguments had second handlers, chosen by name. Now `Args` can have an unlisted tail, and there is one handler for each.

## Borrowing

| option | why not |
| --- | --- |
| `read` returns `&[u8]` until the next call | A snapshot would keep its shard locked for as long as the handler, or a script, chose. |
| `read` returns bytes that live as long as the view | Right once readers use epochs. Today's table moves and frees versions under its lock, so this would be a copy into an arena that grows with the request. |
| Run each whole handler inside the loan | It needs the view again for members, and for other keys. |
| **`read` lends to a closure, and the layouts offer the common reads whole** | Chosen. It copies nothing today, and stays valid under epochs. |

Only the last was built. `Head` reads a type, a length or a deadline in place, and overwrites or deletes without reading the body. `read_string`, `Map::look_up` and `Map::list` reply from the stored bytes.
`look_up` does so for 32 members at most, since it holds a lock. `SET` passes its argument and the header's trailer to the write set as two parts.

What is still copied, all of it below the handlers:

| copy | how to remove it |
| --- | --- |
| A header's body into `Body`, to edit it or to read a range: up to 768 bytes of a collection, or 16 KiB of a string | `Entry<'k>` already lives as long as its handle. With epochs, `Body` can borrow until its first change. |
| The write set into the record, and into the table | Make the record the write set. `View::write` already gives the value in parts. |

To find each key once, add the version's address to `HashedKey`. Its fields are private.

## What it cost and gained

Instructions inside `Session::work` on a primary, for one request or block, counted by callgrind on release builds. Pipelines of 32; the median of 24.

| | `c0f0f06` | first version | after trimming |
| --- | --- | --- | --- |
| a like: `SADD`, `HINCRBY`, `ZADD` in a block | 28,951 | 29,155 | 28,508 |
| a page: `HGETALL`, `SCARD`, `SISMEMBER`, `ZREVRANGE` in a block | 17,885 | 17,659 | 17,139 |
| `SET`, 100 bytes | 8,264 | 8,207 | 8,129 |
| `SET … EX` | 12,219 | 11,984 | 12,057 |
| `INCR` | 7,842 | 7,954 | 7,803 |
| `RPUSH` | 11,072 | 10,853 | 11,109 |
| `GET` | 3,980 | 4,027 | 3,971 |
| `MGET` of 10 | 19,049 | 18,208 | 18,033 |
| `PING` | 1,092 | 1,142 | 1,111 |

The last column also has the new cluster clock, which adds 70 to 140 to each data request. Valgrind slows the node so much that batches are small, so the figures are high, and are good only for comparing.
Each cluster has its own secret, which moves the rows of large collections by about 2%.

| client threads' µs a write with its reads | primary | backup |
| --- | --- | --- |
| `c0f0f06` | 11.55; 11.43; 10.84 | 2.74; 2.77; 2.66 |
| after trimming | 10.95; 11.35; 10.94 | 2.60; 2.67; 2.67 |

That is the photo workload at 20,000 writes a second for 10 s, with one backup and three seeds. The machine was overloaded, so both builds ran at the same time on the same cores. The difference is within the noise.

**The wrong guess** was that hashing once would show by itself. A like's SipHash did fall from 1,846 instructions to 740, but the first version spent all of that on handles of 56 bytes, on closures that were not inlined, and on a parser that had become two instances and was no longer inlined.
Handles of 32 bytes and one call site for each closure took back 2% of a like. So this change gains next to nothing. The 37% of the prototype came from dropping the layers around the handlers, which can now be done without touching them.

Under valgrind, `rustix` reads the kernel's auxiliary vector and crashes. The count ran with `prctl(PR_GET_AUXV)` made to fail, so that it read `/proc/self/auxv`.

`EXISTS` and `WATCH` no longer copy a header, so naming a 64 MiB string 100,000 times is now quick. The test of the CPU limit had relied on that being slow. It now uses `GETRANGE` for long steps, and a limit of 2 ms for those two commands.

**Checked** by sending the same 186,000 random requests to `c0f0f06` and to this build, with binary and long keys, blocks, `AT`, and commands of up to 140,000 arguments. No reply differed.

## The context

`Context` has the secret, the database and the user's rights. It travels inside `Args`, so a retry token is one more field, which no handler has to name. [Databases](databases.md) has the stored keys.
