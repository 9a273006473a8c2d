# B445: an authority that the node does not use blocked the renewal of its certificate

Found by a tester of the fixes to archives and the operator's tools.

## How it showed

With TLS only for clients, a deleted `--tls-ca` made every reload fail, and an empty one stopped the start. It came with the fix of [B391](391-expiring-authority-gives-no-warning.md), and was never released.

## Cause

To watch that file's expiry, the node loaded it as one of its own settings.

## Fix

It is read for the warnings alone.

## Test

`tests/bugs/operations/unused_authority_blocks_renewal.py`, which fails on the build that was tested.

## Cost

That file is parsed once a second.
