"""What the recorded checks share: their options, a run in namespaces of its own, and the report on its record."""

import argparse
import gc
import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable
from types import ModuleType
from typing import Any, NoReturn

from . import heavy_load
from .judge import load

# Gives the complaints of each check that has any, and counts of what was seen.
Judge = Callable[[list[dict[str, Any]]], tuple[dict[str, list[str]], dict[str, Any]]]


def parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawDescriptionHelpFormatter)
    subject = parser.add_mutually_exclusive_group(required=True)
    subject.add_argument("abreast", nargs="?", type=os.path.abspath, help="the program to test")
    subject.add_argument("--judge", metavar="FOLDER", help="judge a kept history again")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--record", nargs=2, help=argparse.SUPPRESS)
    heavy_load.add_arguments(parser)
    return parser


def zone_parser(description: str, faults: list[str]) -> argparse.ArgumentParser:
    """For a check whose clusters have zones."""

    def fault_list(text: str) -> list[str]:
        if unknown := set(text.split(",")) - set(faults):
            raise argparse.ArgumentTypeError(f"unknown: {', '.join(unknown)}")
        return text.split(",")

    result = parser(description)
    result.add_argument("--faults", type=fault_list, default=",".join(faults), help="default: %(default)s")
    result.add_argument("--rounds", type=int, default=1, help="how often to play each fault, without --heavy")
    result.add_argument("--memory", type=int, default=32, metavar="MIB", help="the recorded data is about 64 MiB")
    result.add_argument("--crowd", type=int, default=0, help="the load generator's rate")
    return result


def layout(zones: str) -> str:
    if not 4 <= len(zones) <= 5 or len(set(zones)) < 3:
        raise argparse.ArgumentTypeError("there must be four or five nodes, in at least three zones")
    return zones


def zone_settings(options: argparse.Namespace, zones: str) -> dict[str, Any]:
    settings = {name: getattr(options, name) for name in ("faults", "rounds", "memory", "crowd")}
    settings.update(port=23000, coordinator="etcd3", tls="none", replay="sharded", flush=0)
    settings.update(zones=zones, nodes=len(zones), name_zones=True, seed=f"{options.seed}/{zones}")
    return settings | heavy_load.settings(options)


def report(folder: str, title: str, judge: Judge, selftest: ModuleType | None = None) -> int:
    gc.disable()  # it would scan the whole record again and again
    events = load(folder)
    complaints, counts = judge(events)
    lines = [f"{title}: {json.dumps(counts)}"]
    lines += [f"heavy load: {json.dumps(e['heavy'])}" for e in events if e["event"] == "crowd" and "heavy" in e]
    for name, found in complaints.items():
        lines += [f"BROKEN {name}, {len(found)} times:", *(f"  {text[:1500]}" for text in found[:4])]
    defects = [f"a recording client failed: {event}" for event in events if event["event"] == "client_bug"]
    if selftest and not complaints and not defects:
        defects = [f"the judge missed a doctored record: {name}" for name in selftest.missed(events)]
    print(*lines, *defects, sep="\n", flush=True)
    return 2 if defects else 1 if complaints else 0


def check(options: argparse.Namespace, settings: dict[str, Any], judge_folder: Callable[[str, str], int]) -> int:
    """Runs this program with --record as the first process of new namespaces, which end with it, and then judges."""
    folder = tempfile.mkdtemp(prefix=f"promises-{options.seed}-", dir=options.dir)
    unshare = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    unshare += ["--map-root-user"] * (os.geteuid() != 0)
    try:
        run = subprocess.run(
            [*unshare, sys.executable, "-B", sys.argv[0], options.abreast, "--record", folder, json.dumps(settings)]
        )
    finally:
        for entry in os.scandir(folder):
            if entry.is_dir():
                shutil.rmtree(entry.path)
    if code := 2 if run.returncode else judge_folder(folder, settings["seed"]):
        print(f"The history of {settings['seed']} is in {folder}", flush=True)
    else:
        shutil.rmtree(folder)
    return code


def exit_with(main: Callable[[], int]) -> NoReturn:
    """An exception means that the run could not be made."""
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.stdout.flush()
        os._exit(2)  # without waiting for clients that are still running
