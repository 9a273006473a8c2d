# B465: a `BCAST` listener of a stale node is warned only once

Found by a tester of the fixes for caches, after the review of 0.3.0.

## How it shows

The application emptied its cache, and filled it again from a healthy backup. 15 s after that key changed, its listener had heard nothing.

## Cause

A node invalidated once as it went stale, since it answers no reads afterwards. B303's fix had noted that a listener may read elsewhere, and did not follow that through.

## Fix

A stale node tells its `BCAST` clients again each second.

## Test

`tests/bugs/messages/bcast_listener_warned_only_once.py`, which fails on the build before the fix.

## Cost

Such a cache is emptied each second while its node is stale.
