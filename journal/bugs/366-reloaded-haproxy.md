# B366: after a reload, HAProxy leaves waiters on a dead primary

Found by a tester of deployments, in the review of 0.3.0.

## How it showed

A worker waited in `BLPOP` through a reload. When the primary froze, it still waited 90 s after a backup had taken a job.

## Cause

The old process keeps its connections, and stops its health checks.

## Fix

`hard-stop-after 1s` ends the old process.

## Rejected

A longer time. Clients keep their connections, so as many would be closed, and they would be unguarded meanwhile.

## Test

`reloaded_haproxy_keeps_dead_primary.py`.

## Cost

A reload closes every older connection, and writes that are under way then get no answer.
