#!/usr/bin/env python3
"""Writes the indexes of the journal's decisions and measurements, from the entries' titles."""

import argparse
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def entries(folder: str) -> list[tuple[str, str]]:
    """Each entry's file name and title."""
    paths = sorted(path for path in (ROOT / "journal" / folder).glob("*.md") if path.name != "README.md")
    return [(path.name, path.read_text("utf-8-sig").partition("\n")[0].lstrip("# ")) for path in paths]


def print_bugs() -> None:
    cases = subprocess.run([ROOT / "tests/bugs/run", "--list"], stdout=subprocess.PIPE, text=True, check=True).stdout
    open_bugs = re.findall(r"^(B\d+)\s+open\s", cases, re.MULTILINE)
    for name, title in entries("bugs"):
        bug = f"B{int(name.partition('-')[0])}"
        state = "open" if bug in open_bugs else "mended"
        print(f"{bug:7}{state:8}{title.removeprefix(f'{bug}: ')} (journal/bugs/{name})")


def write_index(folder: str, lines: list[str]) -> None:
    head = [f"# {folder.capitalize()}", "", "<!-- Written by scripts/index-journal.py. -->", ""]
    (ROOT / "journal" / folder / "README.md").write_text("\n".join([*head, *lines, ""]))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bugs", action="store_true", help="write nothing, but print each bug with its state")
    if parser.parse_args().bugs:
        print_bugs()
    else:
        for topic in "decisions", "measurements":
            write_index(topic, [f"- [{title}]({name})" for name, title in entries(topic)])
