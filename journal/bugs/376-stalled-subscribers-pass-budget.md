# B376: stalled subscribers take over three times the budget

Found by a tester of the operator's tools and limits, in the review of 0.3.0.

## How it shows

14,000 subscribers stopped reading, and 600 KB were published. Clients then held 1,312 MiB of a budget of 384.

## Cause

Each connection copied pushes to its output until that had over 64 KiB, and asked the budget only for a push of over 32 KiB.

## Fix

A push is copied if the output is empty, or stays within the connection's free 32 KiB. Up to 64 KiB are allowed only while half of the shared pool is free. The rest wait in the mailbox, where all subscribers share them. The scene now draws 49 MiB.

## What failed or was rejected

The rule for replies, which the tester suggested. It looks only at what is queued already, so by arithmetic each connection could still draw 32 KiB, and these 14,000 would pass the budget.

## Test

`stalled_subscribers_pass_budget.py`, which fails on 0.3.0.

## Cost

While the budget is short, subscribers are sent half as much in each write to the socket. Not measured.
