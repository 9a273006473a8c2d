# B534: a new follower on a stale backup makes an archive that can never be followed

Found by a tester of archives and storage.

## How it showed

Its node had a full disk, and stood at position 5. The follower took a good copy elsewhere, and then failed for good: the others' logs began at 200.

## Cause

The archive's log began wherever the first node that answered stood.

## Fix

With no copy yet, it begins only at a fresh node's position. A stale node gives only the other members' addresses.

## Test

`tests/bugs/archives/new_follower_on_stale_node_fails.py`. Its finder saw it fail on 0.3.0 and on the build before the fix.

## Cost

A new follower waits while no node is fresh.
