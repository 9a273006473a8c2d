# B391: with two authorities, the one in use expired with no warning

Found by a tester of the operator's tasks, in the review of 0.3.0.

## How it showed

After step 1 of a rotation the old authority expired, with no `Trouble:` line and the metric at 0.

## Cause

The node watched the authority that expires last. With TLS only for clients it watched none.

## Fix

It watches the authority that its own chain leads to, found by signature. If it cannot tell, as for etcd without a client certificate, it watches the next to expire. `--tls-ca` is watched whichever ports have TLS.

## Test

`tests/bugs/operations/expiring_authority_gives_no_warning.py`, which fails on 0.3.0.

## On the way

Matching by name fails when a renewed authority keeps its name. Always warning of the earliest would page for a retired authority.

## Cost

None.
