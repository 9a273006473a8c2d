#!/usr/bin/env python3
# case: B224 mended
"""All four clocks are right. What n3 sends takes 2.5 s. Then so does what the primary sends, while the coordinator is away for 7 s. n1 or n2 takes over.
Should: a slow link gets no command with a deadline refused (P114).
usage: SCRIPT ABREAST [near | one | coordinator]   (exit 1: the bug shows; needs gcc)
Controls: with `near` the delay is 1.5 s, with `one` n3 is prompt, and with `coordinator` that stays up."""

from links import *

DELAY = 1.5 if "near" in sys.argv else 2.5
try:
    cl = Linked(sys.argv[1], n=4)
    cl.lead(0)
    slow_down([(3, to) for to in range(3)], 0 if "one" in sys.argv else DELAY), time.sleep(4)
    path, is_away = f"{cl.dir}/coord", "coordinator" not in sys.argv
    is_away and os.rename(path, path + ".away")
    slow_down([(0, to) for to in (1, 2, 3)], DELAY), time.sleep(5)
    is_away and os.rename(path + ".away", path)
    end, plain, refused, last = time.monotonic() + 12, 0, [], None
    while time.monotonic() < end:
        for i in 1, 2:
            try:
                c = cl.conn(i, 1)
                if c("SET", "plain", 1) == "OK":
                    plain += 1
                    seconds, micros = map(int, c("TIME"))
                    last = f"n{i} lags by {time.time() - seconds - micros / 1e6:.2f} s"
                    if "clocks" in c("SET", "key", 1, "PX", 60000):
                        refused.append(time.monotonic())
            except OSError:
                pass
        time.sleep(0.1)
    assert plain
    span = refused[-1] - refused[0] if refused else 0
    print(f"{plain} plain writes were taken, and {len(refused)} deadlines refused, over {span:.1f} s; {last}")
    code = int(span > 1)
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
