# case: B601 mended
"""A primary falls silent during one of the importer's pipelines. The import does not move to the new one.

usage: silent_primary_stalls_import.py ABREAST [control]

The client library waits its 15 s for each reply of a pipeline, even after one has failed to come. That is eight
minutes for a count of keys, and hours for the questions about a thousand names, which this script interrupts.

In the control it falls silent at a single request.
"""

import signal

from moving_rig import CLUSTER_PORT, IS_CONTROL, Import, Redis, new_cluster, no_scene, tap, verdict, wait_for

nodes, cluster = new_cluster()
cluster("SET", "own", 1)
redis, primary, stopped = Redis(), nodes.primary(), list[int]()
redis.pipe([["SET", number, 1] for number in range(1000)])


def stop_primary(data: bytes) -> None:
    if (b"TIME" if IS_CONTROL else b"EXISTS") in data and not stopped:
        stopped.append(primary)
        nodes.p[primary].send_signal(signal.SIGSTOP)


importer = Import(redis.url, port=tap(CLUSTER_PORT + primary, stop_primary))
if not wait_for(lambda: stopped and nodes.primary() not in (primary, None), 90):
    no_scene("there was no failover")
if not wait_for(importer.has_ended, 70):
    verdict(True, "the import still waits, 70 s after the failover")
code, keys = importer.wait(), nodes.conn(nodes.primary())("DBSIZE")
verdict(code or keys != 1001, f"exit {code}, with {keys} keys")
