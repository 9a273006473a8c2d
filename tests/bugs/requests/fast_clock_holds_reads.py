#!/usr/bin/env python3
# case: B382 mended
"""A backup's wall clock runs far too fast. Its reads are neither answered nor refused, for many seconds.
Should (limits.md): a request waits for a node that may have been paused until "the next heartbeat, or the end of
its lease or freshness", which is at most 2 s, and then it runs or gets -MASTERDOWN.
usage: fast_clock_holds_reads.py ABREAST [control]   (exit 1: the bug shows; control: no clock is wrong)"""

import contextlib
import time

from clocks_rig import Clocked, judge

TOO_LONG = 5


def shows(binary: str, is_control: bool) -> object:
    cluster = Clocked(binary, 24100)
    backup = (cluster.ready() + 1) % 3
    reader, longest = cluster.conn(backup, 30), 0.0
    # Which speed shows it best depends on the round trip to the primary.
    for percent in (0,) if is_control else (2000, 5000, 20_000, 1000, 500):
        cluster.run_fast(backup, percent)
        end = time.monotonic() + 20
        while longest < TOO_LONG and (sent := time.monotonic()) < end:
            with contextlib.suppress(TimeoutError):
                reader("GET", "album")
            longest = max(longest, time.monotonic() - sent)
            time.sleep(0.05)
    print(f"the slowest GET took {longest:.1f} s to be answered or refused")
    return longest >= TOO_LONG


judge(shows)
