#!/usr/bin/env python3
"""Fails if a Markdown link names a missing file or heading, or any file names a missing journal entry."""

import re
import subprocess
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote, urlsplit

ROOT = Path(__file__).resolve().parents[1]
FENCED = re.compile(r"^ *```.*?^ *```", re.MULTILINE | re.DOTALL)
LINK = re.compile(r"\]\(([^)\s]+)\)")
JOURNAL_ENTRY = re.compile(r"(?<![\w/])journal/[\w/-]+\.md")


def without_fenced_code(text: str) -> str:
    """Keeps the numbers of the other lines."""
    return FENCED.sub(lambda block: "\n" * block[0].count("\n"), text)


@cache
def anchors(page: Path) -> set[str]:
    """As GitHub makes them from the headings."""
    headings = re.findall(r"^#+ +(.*?) *$", without_fenced_code(page.read_text("utf-8-sig")), re.MULTILINE)
    slugs = Counter(re.sub(r"[^\w -]", "", LINK.sub("", heading).lower()).replace(" ", "-") for heading in headings)
    return {f"{slug}-{n}" if n else slug for slug, count in slugs.items() for n in range(count)}


def is_broken(page: Path, link: str) -> bool:
    url = urlsplit(link)
    if url.scheme:
        return False
    target = page.parent / unquote(url.path) if url.path else page
    if not target.exists():
        return True
    return bool(url.fragment) and target.suffix == ".md" and url.fragment not in anchors(target)


def broken_references(path: Path) -> Iterator[tuple[int, str]]:
    text = path.read_text(errors="replace")
    for number, line in enumerate(text.split("\n"), 1):
        yield from ((number, entry) for entry in JOURNAL_ENTRY.findall(line) if not (ROOT / entry).exists())
    if path.suffix == ".md":
        for number, line in enumerate(without_fenced_code(text).split("\n"), 1):
            links = LINK.findall(re.sub(r"`[^`]*`", "", line))
            yield from ((number, link) for link in links if is_broken(path, link))


def main() -> int:
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = [
        name for name in subprocess.check_output(listing, cwd=ROOT, text=True).split("\0") if (ROOT / name).is_file()
    ]
    broken = [
        f"{name}:{line}: no such target: {link}" for name in names for line, link in broken_references(ROOT / name)
    ]
    print("\n".join(broken) or f"The links in {len(names)} files are sound.")
    return 1 if broken else 0


if __name__ == "__main__":
    sys.exit(main())
