# B428: Celery's and RQ's workers exit when the primary is cut off

Found by a tester of clients and connectors, in the first tests after the review of 0.3.0.

## How it shows

Idle workers waited on a primary that was then cut off for 10 s. Both got `-MASTERDOWN`, took it for fatal, and exited. They follow a kill or a switchover.

## Cause

A wait on any stale node ended with `-MASTERDOWN`, even if its timeout only fell in a brief lapse of the lease. redis-py looks for the primary again only after `-READONLY`, a demotion's `-UNBLOCKED`, or a closed connection.

## Fix

On the primary, a blocking command outlasts a lapse of up to 2 s, as a read does, whether it was waiting or has just come. If the lease does not come back, it gets the demotion's `-UNBLOCKED`, and the connection is closed.

## What failed or was rejected

Changing the refusals of other commands. A worker that is sending a plain write just then still gets `-NOREPLICAS`, as from a Redis with `min-replicas-to-write`. So does a pop that first comes after those 2 s.

## Test

`tests/bugs/clients/job_workers_exit_at_failover.py`, which fails on 0.3.0.

## Cost

On the primary the error has changed, to one that the manual already gave for a failover. A timeout may come up to 1.5 s late.
