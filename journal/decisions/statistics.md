# Each thread counts for itself, and reads the clock once a request

**Problem.** A node had no read rate, read latency, error count or slow log, and Redis's tools failed on its `INFO`. Counting may cost the photo workload 2%.
Two things make it harder than in Redis: many threads serve clients, and a request may be started several times (a cache miss, a lock, a script's first write) before the run that counts.
