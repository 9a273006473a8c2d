# B129: a client that signed in after a failover stayed on the old primary

Found by a tester, in the attack on [B95](095-reader-stays-on-old-primary.md) and [B59](059-strangers-exhaust-memory.md).

## How it showed

With TLS and a password, 600 clients called a frozen primary. After it had thawed, 546 of them read from it as a backup, and were never sent on. One client alone was turned away as promised.
Without TLS it took an `AUTH` that arrived after a switchover.

## Cause

The node noted whether it was named as the master when a connection's session began. That is after the lobby, where a caller may spend 10 s.

## Fix

It is noted when the call is accepted, and takes in a node that is the working primary then.

## Test

`tests/bugs/clients/late_sign_in_stays_on_old_primary.py` fails in both modes without the fix. `security/users.rs` has the first scene too.

## Cost

Between stepping down and being superseded, a node gathers its status for each call, a stranger's too, on the thread that accepts. Not measured.

## Attack

That cost was measured, on three nodes with a password. Strangers made 26,000 to 69,000 calls a second, and the next write was timed, five times each with and without them.
A switchover took 0.02 to 0.09 s, a kill 0.55 to 0.61 s, and a freeze of 1.5 s, with the flood going on as the node thawed, 0.88 to 0.93 s. The flood made no difference. It was not tried with TLS.
