"""What zone_check.py and feed_check.py share: a run in namespaces of its own, and the report on its record."""

import gc
import json
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable
from types import ModuleType
from typing import Any

from .judge import load


def report(folder: str, title: str, judge: ModuleType, selftest: ModuleType | None) -> int:
    gc.disable()  # it would scan the whole record again and again
    events = load(folder)
    complaints = judge.judge(events)
    lines = [f"{title}: {json.dumps(judge.count(events))}"]
    for name, found in complaints.items():
        lines += [f"BROKEN {name}, {len(found)} times:", *(f"  {text[:1500]}" for text in found[:4])]
    defects = [f"a recording client failed: {event}" for event in events if event["event"] == "client_bug"]
    if selftest and not complaints and not defects:
        defects = [f"the judge missed a doctored record: {name}" for name in selftest.missed(events)]
    print(*lines, *defects, sep="\n", flush=True)
    return 2 if defects else 1 if complaints else 0


def check(binary: str, settings: dict[str, Any], judge_folder: Callable[[str, str], int]) -> int:
    """Runs this program with --record as the first process of new namespaces, which end with it, and then judges."""
    folder = tempfile.mkdtemp(prefix=f"zones-{settings['zones']}-", dir="/dev/shm")
    unshare = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
    try:
        run = subprocess.run(
            [*unshare, sys.executable, "-B", sys.argv[0], binary, "--record", folder, json.dumps(settings)]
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
