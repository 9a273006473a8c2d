#!/usr/bin/env python3
"""Judges DBSIZE, KEYS, SCAN, MOVE, SWAPDB, FLUSHDB and FLUSHALL while nodes and zones fail. A flush meets each fault.

A seed fixes the faults and the workload, but not the timing. After a record has passed, it is doctored in several ways,
and the judge must catch each. Its exit codes and its needs are those of zone_check.py.
"""

import json

from promise_checker import keyspace_judge, keyspace_run, keyspace_selftest, mixed_run, recording


def report(folder: str, title: str) -> int:
    return recording.report(folder, title, keyspace_judge.judge, keyspace_selftest)


def main() -> int:
    parser = recording.zone_parser(__doc__, mixed_run.FAULTS)
    parser.add_argument("--zones", type=recording.layout, default="aabc", help="each node's zone")
    options = parser.parse_args()
    if options.crowd or options.heavy:
        parser.error("this check must know every key, so it cannot run beside the load generator")
    if options.judge:
        return report(options.judge, options.judge)
    if options.record:
        keyspace_run.KeyspaceRun(options.abreast, options.record[0], json.loads(options.record[1])).perform()
        return 0
    if not (code := recording.check(options, recording.zone_settings(options, options.zones), report)):
        print(f"Every promise held, and the judge caught {len(keyspace_selftest.CASES)} doctored copies.")
    return code


if __name__ == "__main__":
    recording.exit_with(main)
