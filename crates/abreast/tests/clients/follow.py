"""follow.py PROTOCOL HOST:PORT…: adds 1, 2, … to a set through redis-py, printing each once saved."""

import itertools
import sys
import time

import redis

protocol, nodes = int(sys.argv[1]), [address.split(":") for address in sys.argv[2:]]
options = {"protocol": protocol, "socket_timeout": 2}
sentinel = redis.Sentinel([(host, int(port)) for host, port in nodes], sentinel_kwargs=options, **options)
primary, backup = sentinel.master_for("abreast"), sentinel.slave_for("abreast")

for number in itertools.count(1):
    while True:
        try:
            position, _ = primary.execute_command("AT", 0, 0, "SADD", "numbers", number)
            assert primary.pipeline().set("last", number).get("last").execute()[1] == b"%d" % number
            assert backup.execute_command("AT", position, 1000, "SCARD", "numbers")[1] == number
            break
        except redis.RedisError as error:
            print(repr(error), file=sys.stderr)
            time.sleep(0.05)
    print(number, flush=True)
