"""Libraries that send Lua scripts, as an application would use them. Usage: scripted.py CHECK HOST:PORT"""

import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

THREADS = 8
CALLS = 50


def from_all_threads(call: Callable[[], int]) -> list[int]:
    with ThreadPoolExecutor(THREADS) as pool:
        return sorted(pool.map(lambda _: call(), range(THREADS * CALLS)))


def lock(url: str) -> None:
    """redis-py's Lock keeps a read and a write together, and only its holder can extend or release it."""
    import redis

    client = redis.Redis.from_url(url)

    def count() -> int:
        with client.lock("lock", timeout=60, sleep=0.002) as held:
            value = int(str(client.get("count") or b"0", "ascii")) + 1
            assert held.extend(1) and held.reacquire()
            client.set("count", value)
            return value

    assert from_all_threads(count) == list(range(1, THREADS * CALLS + 1))
    lost = client.lock("lock", timeout=60)
    assert lost.acquire(blocking=False)
    client.set("lock", "another's token")
    try:
        lost.release()
    except redis.exceptions.LockNotOwnedError:
        assert client.get("lock") == b"another's token"
    else:
        raise AssertionError("it released another's lock")


def django_incr(url: str) -> None:
    """If EVAL fails, django-redis silently falls back on GET and SET, and loses increments."""
    from django.conf import settings
    from django.core.cache import cache

    settings.configure(CACHES={"default": {"BACKEND": "django_redis.cache.RedisCache", "LOCATION": url}})
    cache.set("views", 0, None)
    assert from_all_threads(lambda: int(cache.incr("views"))) == list(range(1, THREADS * CALLS + 1))


def limiter(url: str) -> None:
    """Each of Flask-Limiter's strategies lets exactly the limit through."""
    for strategy in ("fixed-window", "moving-window", "sliding-window-counter"):
        statuses = limited_statuses(url, strategy)
        assert statuses == [200] * 100 + [429] * (THREADS * CALLS - 100), (strategy, statuses.count(200))


def limited_statuses(url: str, strategy: str) -> list[int]:
    from flask import Flask
    from flask_limiter import Limiter

    app = Flask(strategy)
    app.add_url_rule("/", "page", lambda: "a page")
    limits = Limiter(lambda: strategy, app=app, storage_uri=url, strategy=strategy, default_limits=["100/year"])
    statuses = from_all_threads(lambda: int(app.test_client().get("/").status_code))
    assert limits.storage.check()
    return statuses


{"lock": lock, "django_incr": django_incr, "limiter": limiter}[sys.argv[1]](f"redis://{sys.argv[2]}/0")
