# case: B431 mended
"""Through the cluster port, redis-py's cluster client cannot publish at all.

The client is made as in docs/use/clients.md, on a healthy cluster. `publish` and `spublish` raise "No way to dispatch
this command to Redis Cluster. Missing key", and nothing reaches the subscriber. The library routes by the server's
`COMMAND` table, where Redis flags these two `pubsub`, and gives SPUBLISH's channel as a key. Abreast's table has
neither.

usage: script ABREAST [control]      `control` runs the same client against a Redis Cluster of one shard.
It needs redis-py, and redis-server for the control.
"""

import atexit
import subprocess
import sys
import tempfile
import time
import traceback

from redis.cluster import ClusterNode, RedisCluster
from redis.exceptions import RedisClusterException

from cluster import Cluster, Conn

BASE, CLUSTER_PORT = 24500, 24530


class WithClusterPort(Cluster):
    def start(self, i: int) -> None:
        self.extra = ["--cluster-listen", f"127.0.0.1:{CLUSTER_PORT + i}"]
        super().start(i)


def start_redis_cluster(folder: str) -> None:
    options = ["--port", str(CLUSTER_PORT), "--cluster-enabled", "yes", "--cluster-announce-ip", "127.0.0.1"]
    server = subprocess.Popen(["redis-server", *options], cwd=folder, stdout=subprocess.DEVNULL)
    atexit.register(server.kill)
    time.sleep(1)
    admin = Conn(CLUSTER_PORT)
    assert admin("CLUSTER", "ADDSLOTSRANGE", 0, 16383) == "OK"
    end = time.monotonic() + 20
    while b"cluster_state:ok" not in admin("CLUSTER", "INFO"):
        assert time.monotonic() < end
        time.sleep(0.1)


def main(folder: str) -> int:
    if "control" in sys.argv[2:]:
        start_redis_cluster(folder)
    else:
        assert WithClusterPort(sys.argv[1], BASE).ready() is not None
    client = RedisCluster(startup_nodes=[ClusterNode("127.0.0.1", CLUSTER_PORT)], socket_timeout=5)
    assert client.set("album", 7)
    failures = 0
    for subscribe, publish in ("SUBSCRIBE", client.publish), ("SSUBSCRIBE", client.spublish):
        subscriber = Conn(CLUSTER_PORT)
        subscriber(subscribe, "likes")
        try:
            publish("likes", "ann")
            print(f"{subscribe} got {subscriber.read()}")
        except RedisClusterException as error:
            print(f"{publish.__name__} raised: {str(error).splitlines()[0]}")
            failures += 1
    return 1 if failures else 0


if __name__ == "__main__":
    try:
        with tempfile.TemporaryDirectory() as scratch:
            sys.exit(main(scratch))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
