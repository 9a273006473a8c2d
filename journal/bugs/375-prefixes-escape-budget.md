# B375: `BCAST` prefixes take memory without bound

Found by a tester of the operator's tools and limits, in the review of 0.3.0.

## How it shows

600 connections of a read-only user each tracked 1,024 prefixes of 1,000 bytes. A node of 64 MiB grew to 921 MiB, and its budget showed nothing in use.

## Cause

A connection's account left its prefixes out. By reading, the node's hash tables of prefixes, channels and listeners also kept their largest size for as long as they had one entry.

## Fix

Prefixes are charged to their connection, as subscriptions are. Together they may take an eighth of the budget, and a request beyond that is refused at once. A connection's first 32 KiB are never refused, so one client cannot lock the others out. Those tables shrink.

## What failed or was rejected

Charging them with no bound of their own. That was built first. The script had not ended after about two minutes: by the budget's rules each further client waits for a turn at the reserve, which an idle holder keeps for 1 to 3 s.

## Test

`tracking_prefixes_escape_budget.py`, and `prefixes_count_towards_the_clients_budget` in `crates/abreast/tests/contract/tracking.rs`. Both fail on 0.3.0.

## Cost

A new limit: 48 MiB of prefixes on the smallest node, or about 120,000 short ones.
