# B639: a reload takes a chain of certificates with which new connections fail

A tester of clients, TLS and rights read it in the code, and its fixer reproduced it.

## How it showed

With `--tls=clients`, a node took a certificate whose intermediate had expired. With TLS between peers, it took one for another host, if the old chain had an expired spare. Clients could then not connect.

## Cause

Only the first certificate's dates were checked. The fuller check applies only if the old chain passes it, and that was tried as of its first expiry, which for such a spare is before the rest were valid.

## Fix

The first certificate's issuer must be valid too, if it is in the file and the old one's is. The old chain is also tried as of now.

## Test

`tests/bugs/operations/reload_takes_bad_chain.py`, plain and with `host`. Both fail on the build before the fix.

## On the way

Refusing any expired certificate in the file was rejected. Public authorities have sent expired cross-signatures, which clients pass over. So without TLS between peers, a second intermediate is only warned of.

## Cost

None.
