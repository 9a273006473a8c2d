#!/usr/bin/env python3
# case: B214 mended
"""All clocks are right, and two of three nodes are up. For 9 s what the primary sends is 0.95 s late, and its clock runs ahead meanwhile.
Should: a slow link ends no key early (P30, P114). One key has a time to live from before, and one gets a time of day after the link clears.
usage: SCRIPT ABREAST [prompt]   (exit 1: the bug shows; needs gcc)
Control: with `prompt` the link takes 0.4 s."""

from links import *


def gone_at(client, key):
    while client("EXISTS", key) != 0:
        time.sleep(0.005)
    return time.time()


try:
    cl = Linked(sys.argv[1])
    cl.lead(0)
    cl.kill(2), time.sleep(3)
    due = time.time() + 14
    assert cl.conn(0)("SET", "before", 1, "PX", 14000) == "OK"
    slow_down([(0, 1)], 0.4 if "prompt" in sys.argv else 0.95)
    time.sleep(9)
    delays.clear()
    time.sleep(1)
    client = cl.conn(cl.primary())
    seconds, micros = map(int, client("TIME"))
    print(f"the cluster's clock is {seconds + micros / 1e6 - time.time():.2f} s ahead")
    assert client("SET", "after", 1, "PXAT", int(due * 1000) + 1000) == "OK" and client("EXISTS", "before") == 1
    early = [due - gone_at(client, "before"), due + 1 - gone_at(client, "after")]
    print("the key with PX ended %.2f s early, and the one with PXAT %.2f s" % tuple(early))
    code = int(max(early) > 0.25)
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
