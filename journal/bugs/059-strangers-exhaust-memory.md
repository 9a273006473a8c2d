# B59: strangers can exhaust a node's memory

Found by the review of a240445.

## How it showed

Ten thousand unfinished TLS handshakes took a node of 64 MiB to some 700 MiB (`tests/bugs/memory/strangers_exhaust_memory.py`).

## Cause

A caller that had proved nothing could hold 64 KiB outside the budget, and only `--max-clients` limited how many did.

## Fix

One rule for B59 to B61, in the new crate `lobby`: on every port, callers that have proved nothing share bounded places, memory and threads, and at a bound it is never the newcomer
who waits. One of the heaviest crowd makes room (`lobby/src/hall.rs`). The bound on memory counts bytes, so thousands of honest clients fit where few wordy strangers do.

The first plan was that the address with the most callers makes room. Against a stranger with an address for each call, as in the script, that picks the application's
server or a member. So crowds are also told apart by how far they have come, and by whether their address has been let in before.

Bounds on places and memory do not bound work: each ClientHello costs a signature, which the workers used to make. The crowds now take turns on the lobby's own threads.

## Test

That script, and `strangers_on_every_port.py`, which floods four ports in four manners, with and without TLS and with few descriptors, and checks that 5,000 users in
mid-handshake are kept. Both fail with 37dc8b3. With TLS the second took that to 669 MiB, with waits of 2 to 4 s; now it is 149 MiB and about 0.1 s. `lobby/src/tests.rs` has the rule, on a clock of its own.

## What the attack found

Run with `FLOOD_FROM=127.0.0.1` on a machine with a load of 80, 4,000 good ClientHellos a second from the users' own address made some new users time out or be hung up on.
Nothing tells those callers apart before the signature is paid for. `docs/operate/security.md` says so. From other addresses, none was.

Descriptors of guests that had been told to go were allowed an eighth of the places on top, which could have used up what is kept for the store at a limit of about 4,000. It is a sixty-fourth.

## Cost

Two or more threads on a node with passwords or TLS, and a handover between threads for each new connection. Handshakes have half as many threads as requests have. Not measured.
If over 5,900 honest clients are in mid-handshake at one moment on a node of under 6 GiB, some are hung up on, and must call again.

## Attack

A second tester found one bug: time in the lobby hid a connection from the rule of B95 ([B129](129-late-sign-in-stays-on-old-primary.md)).
Nothing else broke, with a password, TLS or both. 1,000 clients sent up to 1 MiB along with their password or their handshake's end, cut at odd places, and half of them closed their side at once.
After 39,000 calls that were abandoned at every stage, all of `--max-clients` was still free. A stranger got nothing but `NOAUTH`.
