# B238: redis-py 6.0 to 8.1 retried a dead Sentinel

Found by a tester of the clients. With the first node of its list frozen, finding a backup took 11 to 15 s (P109).

**Cause.** The page gave `retry` only to data connections. In those versions the Sentinels' clients retry by default, with pauses. The tests' 8.2.1 does not.

**Fix.** docs/use/clients.md has `retry` in `sentinel_kwargs` too. The cost is that a Sentinel which fails once is passed over.

**Test.** `tests/bugs/clients/redis_py_retries_dead_sentinel.py`, which reads that setting from the page.

**Attack.** A tester read it and ran its script four times, and found nothing.
