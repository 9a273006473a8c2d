# case: B437 mended
"""With `max_connections` equal to its number of threads, every `blpop` of over a second raises `UncertainWrite`.

No fault. The README says of `max_connections` that "a thread holds one while it waits for a reply", so a program with
one thread allows one. Its `blpop(timeout=3)` should give None after 3 s. But the `PING` that checks on the node needs
a second connection. The pool refuses that, which is taken for a dead node: the pop is cut off and sent again every
second, and after the cluster's `timeout` it raises `UncertainWrite`. `xread(block=3000)` raises `Unavailable`.

Promise (README): a blocking command "waits for as long as it says".

usage: python_blocking_pop_needs_spare_connection.py ABREAST [control]   (control: one connection to spare)
"""

import time

import abreast
from clocks_rig import judge
from cluster import Cluster


def shows(binary: str, is_control: bool) -> object:
    Cluster(binary, 7000).ready()
    session = abreast.Cluster(["127.0.0.1:7000"], max_connections=2 if is_control else 1).session()
    calls = {"blpop": lambda: session.blpop("jobs", 3), "xread": lambda: session.xread({"news": "0"}, block=3000)}
    failures = 0
    for name, call in calls.items():
        began = time.monotonic()
        try:
            outcome = call().value
        except (abreast.UncertainWrite, abreast.Unavailable) as error:
            outcome, failures = error, failures + 1
        print(f"{name} gave {outcome!r} after {time.monotonic() - began:.1f} s")
    return failures


judge(shows)
