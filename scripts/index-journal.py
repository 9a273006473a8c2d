#!/usr/bin/env python3
"""Writes the README.md of each folder of journal/, from the entries' titles and tests/bugs/cases.txt."""

import re
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def entries(folder: str) -> list[tuple[str, str]]:
    """Each entry's file name and title."""
    paths = sorted(path for path in (ROOT / "journal" / folder).glob("*.md") if path.name != "README.md")
    return [(path.name, path.read_text("utf-8-sig").partition("\n")[0].lstrip("# ")) for path in paths]


def bug_table() -> list[str]:
    cases = (ROOT / "tests/bugs/cases.txt").read_text("utf-8-sig")
    rows = ["| bug | what went wrong | state | scripts |", "| --- | --- | --- | --- |"]
    for name, title in entries("bugs"):
        bug = f"B{int(name.partition('-')[0])}"
        lines = re.findall(rf"^{bug}\s+(\w+)\s+(?:alone\s+)?(\S+)", cases, re.MULTILINE)
        state = "**open**" if any(state == "open" for state, _ in lines) else "mended"
        scripts = dict.fromkeys(script for _, script in lines)
        links = " ".join(f"[{n}](../../tests/bugs/{script})" for n, script in enumerate(scripts, 1))
        rows.append(f"| [{bug}]({name}) | {title.removeprefix(f'{bug}: ')} | {state} | {links} |")
    return rows


def write_index(folder: str, lines: list[str]) -> None:
    head = [f"# {folder.capitalize()}", "", "<!-- Written by scripts/index-journal.py. -->", ""]
    (ROOT / "journal" / folder / "README.md").write_text("\n".join([*head, *lines, ""]))


if __name__ == "__main__":
    for topic in "decisions", "measurements":
        write_index(topic, [f"- [{title}]({name})" for name, title in entries(topic)])
    write_index("bugs", bug_table())
