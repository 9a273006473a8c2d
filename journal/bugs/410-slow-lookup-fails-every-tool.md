# B410: with the first name server down, every tool that was given a name failed

Found by a tester of the operator's tools, on 0.3.0.

## How it showed

Each lookup succeeded after 5 s. `init` and `recover` gave up on etcd after 2 s, and `verify` on its node after 5.

## Cause

The lookup counted against the limit of the call. A node tries again and finds the answer waiting, but a tool exits.

## Fix

A client of the coordinator waits for its first lookup before any limit starts. A connection to a node has its limit lengthened by the time that a lookup takes.

## Rejected

Connecting to the address that was found. The `redis` crate would then check the certificate against that address, and not the name.

## Test

`slow_lookup_fails_every_tool.py`.

## Cost

Each connection to a node by name takes two lookups.
