# B59: strangers can exhaust a node's memory (open)

## How it showed

Ten thousand unfinished TLS handshakes took a node of 64 MiB to some 700 MiB (`tests/bugs/strangers_exhaust_memory.py`).

## Cause

A caller that has proved nothing may hold 64 KiB outside the budget, and only `--max-clients` limits how many do.

## Fix

None has been tried. B59 to B61 want one rule: callers that have proved nothing are bounded, and one of the address that has the most makes room.
On this port the bound should count bytes, since thousands of honest clients connect at once after a failover, and must not be hung up on.

## Test

That script, which is expected to fail.
