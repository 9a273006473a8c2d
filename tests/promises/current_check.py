#!/usr/bin/env python3
"""Judges current reads, readers, leases, fields' deadlines, jumps of position and buckets while nodes fail under load.

It runs four voters in three zones and a reader, and ends with an accepted loss. With --regions it runs three voters and
three readers 80 ms away, moves the primary between them, and promotes each region after a disaster in the other.

A seed fixes the faults and the workload, but not the timing. With --doctor, a record that has passed is then doctored
in many ways, and the judge must catch each. It exits as zone_check.py does, and needs root, etcd, nft, ss and weed.
"""

import argparse
import json

from promise_checker import current_faults, current_judge, current_run, current_selftest, recording


def arguments() -> argparse.Namespace:
    known = [*dict.fromkeys([*current_faults.FAULTS, *current_faults.REGION_FAULTS]), *current_run.LOSSES]
    parser = recording.zone_parser(__doc__, known)
    parser.add_argument("--regions", action="store_true", help="run two regions")
    parser.add_argument("--bucket", action="store_true", help="also archive to a bucket throughout, and restore")
    parser.add_argument("--doctor", action="store_true", help="also test the judge, which is slow on a long record")
    parser.set_defaults(faults=None, memory=128)
    return parser.parse_args()


def main() -> int:
    options = arguments()

    def report(folder: str, title: str) -> int:
        return recording.report(folder, title, current_judge.judge, current_selftest if options.doctor else None)

    if options.judge:
        return report(options.judge, options.judge)
    if options.record:
        current_run.CurrentRun(options.abreast, options.record[0], json.loads(options.record[1])).perform()
        return 0
    settings = recording.zone_settings(options, "aabca")
    settings.update(nodes=4, readers=1, regions=None, bucket=options.bucket)
    faults, losses = current_faults.FAULTS, ["accept_loss"]
    if options.regions:
        settings.update(seed=f"{options.seed}/regions", nodes=3, readers=3)
        settings.update(regions=["east"] * 3 + ["west"] * 3, name_zones=False)
        faults, losses = current_faults.REGION_FAULTS, ["promote"] * 2
    settings["faults"] = options.faults or faults + losses
    if not (code := recording.check(options, settings, report)):
        caught = f" The judge caught {len(current_selftest.CASES)} doctored copies."
        print("Every promise held." + caught * options.doctor)
    return code


if __name__ == "__main__":
    recording.exit_with(main)
