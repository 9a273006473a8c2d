# B392: after an expiry a certificate for the wrong host was taken, and there was no failover

Found by a tester of the operator's tasks, in the review of 0.3.0.

## How it showed

The warning went, `status` had no trouble, and no primary followed the next one's death.

## Cause

A new certificate was checked only if the old one passed the same check, which an expired one never does.

## Fix

The old one is judged at the end of its own life. And a node reports at any time that its certificate does not name its peer host, which covers a start with such a file.

## Test

`tests/bugs/operations/wrong_certificate_taken_after_expiry.py`, which fails on 0.3.0.

## On the way

Checking always would refuse the certificates of nodes whose own `--tls-ca` has only their peers' authorities.

## Cost

None.
