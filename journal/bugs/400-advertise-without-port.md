# B400: `advertise` without a port sends Sentinel's clients to port 0

Found by a tester of deployments, in the review of 0.3.0.

## How it showed

A backup with `advertise = "10.0.0.2"` started. Once it was the primary, `SENTINEL` gave port 0.

## Cause

The option was an unchecked string.

## Fix

It goes through the parser of [B357](357-spaced-etcd-list.md), so the node refuses to start.

## Rejected

Adding the port of `listen`. The option exists for ports that are mapped, where that guess is wrong.

## Test

`advertise_without_port_gives_port_0.py` and `an_address_that_cannot_be_meant_is_refused`.

## Cost

None.
