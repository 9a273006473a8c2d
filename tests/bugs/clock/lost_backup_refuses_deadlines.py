#!/usr/bin/env python3
# case: B223 mended
"""All three clocks are right. All that n1 receives takes 0.33 s, and it becomes the primary. Later a backup is killed.
Should: a slow link gets no command with a deadline refused (P114; operations: "a primary is elected while all that it receives is late").
usage: SCRIPT ABREAST [even] [two] [stay | before]   (exit 1: the bug shows; needs gcc)
With `even` n1's links take 0.19 s each way. With `two` the backup is down before the role moves.
Controls: with `stay` no node is killed, and with `before` n1 has the role before its links slow."""

from links import *

try:
    cl = Linked(sys.argv[1])
    cl.lead(1 if "before" in sys.argv else 0)
    if "two" in sys.argv:
        cl.kill(2), time.sleep(3)
    slow_down(*([(0, 1), (2, 1), (1, 0), (1, 2)], 0.19) if "even" in sys.argv else ([(0, 1), (2, 1)], 0.33))
    time.sleep(2)
    if "before" not in sys.argv:
        cl.cli("switchover", 0, "--to", "n1")
    assert cl.primary() == 1
    client, refused = cl.conn(1), []
    if "two" not in sys.argv:
        time.sleep(7)
        assert client("SET", "key", 1, "PX", 60000) == "OK"
        "stay" in sys.argv or cl.kill(2)
    seconds, micros = map(int, client("TIME"))
    print(f"the cluster's clock lags by {time.time() - seconds - micros / 1e6:.2f} s")
    end = time.monotonic() + 9
    while time.monotonic() < end:
        if "clocks" in client("SET", "key", 1, "PX", 60000):
            refused.append(time.monotonic())
        time.sleep(0.02)
    assert client("SET", "key", 1) == "OK"
    span = refused[-1] - refused[0] if refused else 0
    print(f"{len(refused)} deadlines were refused, over {span:.1f} s")
    code = int(span > 1)
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
