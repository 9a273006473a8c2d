"""Dramatiq's messages, delays and results."""

import dramatiq
from dramatiq.brokers.redis import RedisBroker
from dramatiq.results import Results
from dramatiq.results.backends import RedisBackend
from workers import JOBS, PATIENCE, SQUARES, URL, square, worker

broker = RedisBroker(url=URL)
broker.add_middleware(Results(backend=RedisBackend(url=URL)))
dramatiq.set_broker(broker)
actor = dramatiq.actor(square, store_results=True)

if __name__ == "__main__":
    with worker("dramatiq", "with_dramatiq", "--processes", "1"):
        messages = [actor.send_with_options(args=(n,), delay=n % 2 * 100 or None) for n in range(JOBS)]
        assert [message.get_result(block=True, timeout=1000 * PATIENCE) for message in messages] == SQUARES
