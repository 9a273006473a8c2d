"""follow_cluster.py PROTOCOL HOST:PORT…: adds 1, 2, … to a set through RedisCluster, printing each once saved."""

import itertools
import sys
import time

from redis.cluster import ClusterNode, LoadBalancingStrategy, RedisCluster
from redis.exceptions import RedisClusterException, RedisError


def connect(**options: object) -> RedisCluster:
    nodes = [ClusterNode(host, int(port)) for host, port in (address.split(":") for address in sys.argv[2:])]
    return RedisCluster(startup_nodes=nodes, protocol=int(sys.argv[1]), socket_timeout=5, **options)


primary = connect()
backups = connect(load_balancing_strategy=LoadBalancingStrategy.ROUND_ROBIN_REPLICAS)

for number in itertools.count(1):
    while True:
        try:
            primary.sadd("numbers", number)
            assert primary.pipeline().scard("numbers").get("absent").execute() == [number, None]
            assert backups.scard("numbers") <= number
            break
        except (RedisError, RedisClusterException) as error:
            print(repr(error), file=sys.stderr)
            time.sleep(0.05)
    print(number, flush=True)
