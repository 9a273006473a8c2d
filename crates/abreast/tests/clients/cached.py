"""redis-py's client-side cache, as an application would use it. Usage: cached.py PRIMARY BACKUP"""

import sys
import time

import redis
from redis.cache import CacheConfig

writer = redis.Redis.from_url(f"redis://{sys.argv[1]}/2")
primary, backup = (
    redis.Redis.from_url(f"redis://{address}/2", protocol=3, cache_config=CacheConfig()) for address in sys.argv[1:]
)
for number in range(200):
    # A client reads its own writes at once.
    primary.set("own", number)
    assert primary.get("own") == str(number).encode()
    writer.hset("shared", "field", str(number))
    for reader in (primary, backup):
        deadline = time.monotonic() + 60
        while reader.hget("shared", "field") != str(number).encode():
            assert time.monotonic() < deadline, "an invalidation was lost"

# The node would answer this read at a later position, so it must have come from the cache.
primary.get("own")
position = primary.execute_command("POSITION")
writer.set("other", 1)
assert primary.get("own") == b"199"
assert primary.execute_command("POSITION") == position
