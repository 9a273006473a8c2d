#!/usr/bin/env python3
"""Judges ONCE, CHANGES, deadlines, `backup --follow` and `restore --until` while nodes and zones fail under load.

A seed fixes the faults and the workload, but not the timing. With --doctor, a record that has passed is then doctored
in many ways, and the judge must catch each. Its exit codes and its needs are those of zone_check.py.
"""

import argparse
import json
import os

from promise_checker import feed_judge, feed_run, feed_selftest, recording


def arguments() -> argparse.Namespace:
    parser = recording.zone_parser(__doc__, feed_run.FAULTS)
    parser.add_argument("--zones", type=recording.layout, default="aabc", help="each node's zone")
    parser.add_argument("--next", metavar="PROGRAM", help="also upgrade to this one, from the release before it")
    parser.add_argument("--doctor", action="store_true", help="also test the judge, which is slow on a long record")
    return parser.parse_args()


def main() -> int:
    options = arguments()

    def report(folder: str, title: str) -> int:
        return recording.report(folder, title, feed_judge.judge, feed_selftest if options.doctor else None)

    if options.judge:
        return report(options.judge, options.judge)
    if options.record:
        feed_run.FeedRun(options.abreast, options.record[0], json.loads(options.record[1])).perform()
        return 0
    settings = recording.zone_settings(options, options.zones)
    if options.heavy:
        settings.update(keep_log="16GiB")  # the judge allows no trimming
    if options.next:
        settings.update(next=os.path.abspath(options.next), faults=[*settings["faults"], "upgrade"])
    if not (code := recording.check(options, settings, report)):
        print("Every promise held." + f" The judge caught {len(feed_selftest.CASES)} doctored copies." * options.doctor)
    return code


if __name__ == "__main__":
    recording.exit_with(main)
