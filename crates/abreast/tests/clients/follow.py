"""follow.py PROTOCOL HOST:PORT…: adds 1, 2, … to a set through redis-py, printing each once saved."""

import itertools
import sys
import time

from redis import RedisError, Sentinel
from redis.backoff import NoBackoff
from redis.retry import Retry

protocol, nodes = int(sys.argv[1]), [address.split(":") for address in sys.argv[2:]]
sentinel = Sentinel(
    [(host, int(port)) for host, port in nodes],
    sentinel_kwargs={"socket_timeout": 1, "protocol": protocol},
    socket_timeout=5,
    retry=Retry(NoBackoff(), 0),
    protocol=protocol,
)
primary, backup = sentinel.master_for("abreast"), sentinel.slave_for("abreast")

for number in itertools.count(1):
    while True:
        try:
            position, _ = primary.execute_command("AT", 0, 0, "SADD", "numbers", number)
            assert primary.pipeline().set("last", number).get("last").execute()[1] == b"%d" % number
            assert backup.execute_command("AT", position, 1000, "SCARD", "numbers")[1] == number
            break
        except RedisError as error:
            print(repr(error), file=sys.stderr)
            time.sleep(0.05)
    print(number, flush=True)
