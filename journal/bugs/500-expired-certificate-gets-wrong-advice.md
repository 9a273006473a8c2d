# B500: with expired certificates, `status` advises a restart

Found by a tester of the operator's tools, as a lead in the review of 0.3.0.

## How it showed

A member that had to connect again after the certificates expired was said to have another TLS setup: "restart them". The runbook forbids that, since a restart ends the connections on which the cluster is still serving.

## Cause

A refused handshake has one line for all its causes, and that line knew only of setups that differ.

## Fix

The line names an expired certificate first, and no longer advises a restart, which secrets and certificates do not need.

## Test

`tests/bugs/operations/expired_certificate_gets_wrong_advice.py`, which fails on the build before the fix.

## Cost

None.
