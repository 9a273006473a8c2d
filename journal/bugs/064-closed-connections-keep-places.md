# B64: closed connections kept their places

Found by the review of a240445.

## How it showed

`tests/bugs/requests/closed_connections_fill_max_clients.py`: connections that were reset during a long `AT` filled `--max-clients` for up to 24 h.

## Cause

With 32 KiB of requests waiting, a connection stops reading, and nothing else looked at its socket.

## Fix

A connection that waits and is not reading asks the kernel once a second (`server/src/hangups.rs`). A reset drops it. The end of the input only cuts
waits to 5 s, as it already did once it had been read, so the requests of a client that half-closes are all run. Operators' commands and
the wait for an election now go on serving the socket too.

## Test

`a_client_that_goes_while_its_request_waits_loses_its_place` in `crates/abreast/tests/contract/answers.rs`. It fails without the fix.

## Cost

One system call a second for each such connection. An operator's command is abandoned if its connection is reset.

## What remains

A client whose close is stuck behind input that the node has no room for, or whose machine vanishes, is found only by TCP's keepalive, after 300 s.
A request that is running, or reading the disk, finishes first.

## Attack

Twenty clients that half-closed behind 20 MB of `INCR`, `ECHO` and `WAIT` had every request run and answered in order. The descriptor in `hangups.rs` is owned by the task that polls it, with TLS too.
By reading, an operator's command that is abandoned leaves nothing half done in the connection's own task; `CLIENT KILL` could already end one.

One hole, now mended: a client that closed its sending side beneath TLS, as Python's `ssl` does, was dropped with requests unanswered, since that is an error in TLS. It is now the end of the input.
`a_client_that_closes_its_sending_side_beneath_tls_has_all_its_requests_run` in `security/tls.rs` fails without that.
