# B61: idle callers make health checks time out

Found by the review of a240445.

## How it showed

300 silent connections made `/primary` and `/health` time out (`tests/bugs/requests/idle_callers_fail_health_checks.py`).

## Cause

The HTTP port served 128 connections for up to 5 s each, and the rest waited in line.

## Fix

The port accepts every call at once, into [B59](059-strangers-exhaust-memory.md)'s lobby. Checks take no password, so no caller leaves it. An address that has finished a request is favoured afterwards, as a balancer's has.

## Test

That script, and `strangers_on_every_port.py plain 1024`, in which the nodes have 1,024 descriptors. Both fail with 37dc8b3.

## Cost

One or two more threads, and up to a twenty-fourth of the descriptors.

## Attack

A tester found nothing. 5,400 requests for checks, metrics and the dashboard, 600 at a time and each slow to ask and to read, were all answered in full, with and without TLS.
