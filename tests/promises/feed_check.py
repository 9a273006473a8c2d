#!/usr/bin/env python3
"""Judges ONCE, CHANGES, deadlines, `backup --follow` and `restore --until` while nodes and zones fail under load.

A seed fixes the faults and the workload, but not the timing. With --doctor, a record that has passed is then doctored
in many ways, and the judge must catch each. Its exit codes and its needs are those of zone_check.py.
"""

import argparse
import json
import os
import sys
import traceback

from promise_checker import feed_judge, feed_run, feed_selftest, recording


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("abreast", nargs="?")
    parser.add_argument("--zones", default="aabc", help="each node's zone")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--faults", default=",".join(feed_run.FAULTS), help="default: %(default)s")
    parser.add_argument("--memory", type=int, default=32, metavar="MIB", help="the data is about 64 MiB")
    parser.add_argument("--crowd", type=int, default=0, help="the load generator's rate")
    parser.add_argument("--next", metavar="PROGRAM", help="also upgrade to this one, of scripts/build-next-release.py")
    parser.add_argument("--doctor", action="store_true", help="also test the judge, which is slow on a long record")
    parser.add_argument("--judge", metavar="FOLDER", help="judge a kept history again")
    parser.add_argument("--record", nargs=2, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if not (options.abreast or options.judge):
        parser.error("name the program to test")
    if len(options.zones) not in (4, 5) or len(set(options.zones)) < 3:
        parser.error("there must be four or five nodes, in at least three zones")
    if not set(options.faults.split(",")) <= set(feed_run.FAULTS):
        parser.error("unknown fault")
    return options


def main() -> int:
    options = arguments()

    def report(folder: str, title: str) -> int:
        return recording.report(folder, title, feed_judge, feed_selftest if options.doctor else None)

    if options.judge:
        return report(options.judge, options.judge)
    if options.record:
        feed_run.FeedRun(options.abreast, options.record[0], json.loads(options.record[1])).perform()
        return 0
    settings = dict(port=23000, coordinator="etcd3", tls="none", replay="sharded", flush=0, memory=options.memory)
    settings.update(zones=options.zones, nodes=len(options.zones), name_zones=True, crowd=options.crowd)
    settings.update(seed=f"{options.seed}/{options.zones}", faults=options.faults.split(","))
    if options.next:
        settings.update(next=os.path.abspath(options.next), faults=[*settings["faults"], "upgrade"])
    if not (code := recording.check(os.path.abspath(options.abreast), settings, report)):
        print("Every promise held." + f" The judge caught {len(feed_selftest.CASES)} doctored copies." * options.doctor)
    return code


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        os._exit(2)  # without waiting for clients that are still running
