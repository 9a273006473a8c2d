#!/usr/bin/env python3
# case: B212 mended
# case: B212 mended -- lopsided
"""Two of three nodes are up, and their link takes 0.2 s each way. The backup restarts at once, with a wall clock that is 0.8 s ahead.
Should: nothing happens (operations, A clock is wrong: "one clock steps, while only two nodes are up"; P114, P30).
usage: SCRIPT ABREAST [right | prompt | lopsided]   (exit 1: the bug shows; needs gcc)
With `lopsided` the way to the primary has taken 0.4 s for a while, and the way back nothing.
Controls: with `right` all clocks are right, and with `prompt` no link is slow."""

from links import *

try:
    cl = Linked(sys.argv[1])
    cl.lead(0)
    cl.kill(2), time.sleep(3)
    if "lopsided" in sys.argv:
        slow_down([(1, 0)], 0.4), time.sleep(9)
    else:
        slow_down([(0, 1), (1, 0)], 0 if "prompt" in sys.argv else 0.2)
    client, refused, due = cl.conn(0), [], time.time() + 20
    assert client("SET", "lock", 1, "PXAT", int(due * 1000)) == "OK"
    cl.kill(1)
    cl.late = {} if "right" in sys.argv else {1: -0.75 if "lopsided" in sys.argv else -0.8}
    cl.start(1)
    while time.time() < due - 3:
        if "clocks" in client("SET", "key", 1, "PX", 60000):
            refused.append(time.monotonic())
        time.sleep(0.01)
    delays.clear()
    while client("EXISTS", "lock") != 0:
        time.sleep(0.005)
    early, span = due - time.time(), refused[-1] - refused[0] if refused else 0
    print(f"{len(refused)} deadlines were refused, over {span:.1f} s; a key ended {early:.2f} s early")
    code = int(span > 1 or early > 0.25)
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
