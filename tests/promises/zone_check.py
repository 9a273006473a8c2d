#!/usr/bin/env python3
"""Loses whole zones under load, and judges what producers, blocked pops and consumer groups sent and got back.

Each layout is one cluster, and they run side by side. A seed fixes the faults and the workload, but not the timing.
After a record has passed, it is doctored in many ways, and the judge must catch each.

Exits with 0 if every promise held, 1 if one was broken, and 2 if a run could not be made. A run that fails keeps its
history and logs. It needs root, loop devices, etcd, mkfs.ext4, ip, unshare and nsenter, and about 2 GiB for a layout.
"""

import argparse
import json
from concurrent.futures import ProcessPoolExecutor
from itertools import repeat

from promise_checker import queue_judge, queue_selftest, recording, zone_run


def arguments() -> argparse.Namespace:
    parser = recording.zone_parser(__doc__, zone_run.FAULTS)
    parser.add_argument("--layouts", default="aabc,aabbc,aabbcc", help="for each cluster, its nodes' zones")
    parser.add_argument("--no-zones", action="store_true", help="start the nodes without --zone, which must fail")
    options = parser.parse_args()
    if not all(len(layout) <= 6 and len(set(layout)) >= 3 for layout in options.layouts.split(",")):
        parser.error("a layout has at most six nodes, in at least three zones")
    return options


def report(folder: str, title: str) -> int:
    return recording.report(folder, title, queue_judge.judge, queue_selftest)


def main() -> int:
    options = arguments()
    if options.judge:
        return report(options.judge, options.judge)
    if options.record:
        zone_run.ZoneRun(options.abreast, options.record[0], json.loads(options.record[1])).perform()
        return 0
    runs = [
        dict(recording.zone_settings(options, layout), name_zones=not options.no_zones)
        for layout in options.layouts.split(",")
    ]
    with ProcessPoolExecutor(len(runs)) as pool:
        codes = list(pool.map(recording.check, repeat(options), runs, repeat(report)))
    if not any(codes):
        print(f"Every promise held, and the judge caught {len(queue_selftest.CASES)} doctored copies of each record.")
    return 1 if 1 in codes else max(codes)


if __name__ == "__main__":
    recording.exit_with(main)
