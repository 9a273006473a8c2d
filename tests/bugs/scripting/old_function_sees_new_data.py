# case: B294 mended
"""A function call sees half of a transaction: the library from before it, and the keys from after it.

Scene: three nodes, no faults. A deployment changes the unit in which a balance is stored, and replaces the library
that reads it, in one MULTI ... EXEC. Other clients meanwhile call a short function that adds one dollar to that
balance. It finds the key's name itself, as features.md allows.

Promise (contract.md): a transaction is one atomic record, so is a function call, and the primary's transactions are
strictly serializable. So a call runs wholly before the deployment (old code, old data) or wholly after it.

`control` has the callers declare the key.
"""

import sys
import threading
import time
from typing import Any

from cluster import Cluster, Conn, Err

LIBRARY = """#!lua name=bank
redis.register_function('add_dollar', function(keys, args)
    local account = 'account:' .. args[1]
    redis.call('HINCRBY', account, 'balance', %(unit)d)
    return {%(unit)d, tonumber(redis.call('HGET', account, 'unit'))}
end)"""


def deploy(conn: Conn, unit: int) -> Any:
    block = [["FUNCTION", "LOAD", "REPLACE", LIBRARY % {"unit": unit}], ["HSET", "account:7", "unit", unit]]
    reply = conn.pipe([["MULTI"], *block, ["AT", 0, 0, "EXEC"]])[-1]
    return None if isinstance(reply, Err) else reply[0]


def main() -> int:
    keys = [1, "account:7"] if "control" in sys.argv[2:] else [0]
    cluster = Cluster(sys.argv[1], 7600)
    primary = cluster.ready()
    admin = cluster.conn(primary)
    deployed_at = {1: deploy(admin, 1)}
    end, calls, mixed = time.time() + 30, list[Any](), list[Any]()

    def call() -> None:
        conn = cluster.conn(primary)
        while time.time() < end and len(mixed) < 5:
            for reply in conn.pipe([["AT", 0, 0, "FCALL", "add_dollar", *keys, 7]] * 4):
                if not isinstance(reply, Err):
                    position, (code, data) = reply
                    calls.append(position)
                    if code != data:
                        mixed.append((position, code, data))

    callers = [threading.Thread(target=call) for _ in range(6)]
    for caller in callers:
        caller.start()
    while any(caller.is_alive() for caller in callers):
        unit = len(deployed_at) + 1
        deployed_at[unit] = deploy(admin, unit)
        time.sleep(0.02)

    if mixed:
        position, code, data = mixed[0]
        print(
            f"BUG: {len(mixed)} calls in {len(deployed_at)} deployments saw half of one. "
            f"The call at position {position} "
            f"ran library {code} on the data of deployment {data}, which replaced both at position {deployed_at[data]}"
        )
        return 1
    print(f"each of {len(calls)} calls saw all or nothing of {len(deployed_at)} deployments")
    return 0 if calls else 2


if __name__ == "__main__":
    try:
        status = main()
    except Exception as error:
        print(f"could not set the scene: {error!r}")
        status = 2
    sys.exit(status)
