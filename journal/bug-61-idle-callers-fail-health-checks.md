# B61: idle callers make health checks time out (open)

## How it showed

300 silent connections made `/primary` and `/health` time out (`tests/bugs/idle_callers_fail_health_checks.py`).

## Cause

The HTTP port serves 128 connections for up to 5 s each, and the rest wait in line.

## Fix

None has been tried. See [B59](bug-59-strangers-exhaust-memory.md).

## Test

That script, which is expected to fail.
