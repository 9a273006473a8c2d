# Parsing requests

**Problem.** At the target the cluster parses about 3 million small commands a second, and a request may be as large as a record, 64 MiB,
which arrives in a thousand pieces. The design says to try a maintained codec before writing one.

**Measured** with a throwaway program: 120,000 pipelined commands (`MULTI`, `SADD`, `INCR`, `ZADD`, a 200-byte `SET`, `EXEC`), best of nine
passes, and one 11.5 MB request of 500,000 arguments fed 64 KiB at a time. The machine was heavily loaded, so trust the ratios, not the times.

| option | ns a command | cores at 3 million a second | the large request |
| --- | --- | --- | --- |
| `redis-protocol` 6.0.0, `decode` (copies) | 275 | 0.8 | not run |
| `redis-protocol` 6.0.0, `decode_range` (does not) | 170 | 0.5 | 2,100 ms |
| ours | 34 | 0.1 | 57 ms |

**Chosen.** Our own, of about 250 lines. The 0.4 of a core would not have decided it alone. The library's decoder starts again from the
first byte on every call, so one large request costs the square of its size on a thread that serves other clients. It is also a codec for any
frame, and we would still have had to write inline commands, the limits that refuse a request before it is buffered, and Redis's error texts.

One departure from Redis 7: an argument that is not followed by CRLF is refused. Redis skips those two bytes unseen, so a client that
miscounts a length stores the wrong value.
