# B377: after `RESET` a connection has none of a stranger's limits

Found by a tester of the operator's tools and limits, in the review of 0.3.0.

## How it shows

Twenty connections signed in, sent `RESET`, and had their user removed. Twelve seconds later they held every place, an admin was refused, and one could send a request of 30 MiB.

## Cause

A stranger's limits are the lobby's. `RESET` dropped the role, but the connection stayed with its worker, and kept its place as one who was admitted.

## Fix

It goes back to the lobby, with its TLS session and any half-read request. First the worker answers the requests that it has already read, so a pipelined `RESET` and `AUTH` never leave it. It reads nothing more meanwhile. At first it had only 10 s to send those replies, which was [B473](473-reset-cuts-off-earlier-replies.md).

## What failed or was rejected

Enforcing the three limits in the worker. That would be a second copy of them, and such connections could still not be evicted to make room for a new client.

## Test

`reset_escapes_stranger_limits.py`, and `a_client_that_has_logged_out_is_a_stranger_until_it_signs_in_again` in `crates/abreast/tests/security/users.rs`. Both fail on 0.3.0.

## Cost

A pool that resets its idle connections, and signs in only when it next lends them, finds them closed after 10 s. The manual always gave that limit.
