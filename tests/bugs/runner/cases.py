"""The list of cases, and the choice among them."""

import re
from dataclasses import dataclass
from pathlib import Path

LINE = re.compile(r"(B\d+|[a-z]+)\s+(open|mended)\s+(alone\s+)?(\S+\.py(?:\s.*)?)")


class InputError(Exception):
    """A mistake in a file or an argument, which the message explains."""


@dataclass(frozen=True)
class Case:
    bug: str
    state: str
    # The script's path, relative to cases.txt, and its arguments.
    command: str
    # Its verdict depends on the machine's speed, so nothing may run beside it.
    is_alone: bool = False

    @property
    def script(self) -> str:
        return self.command.split()[0]


def read_lines(path: Path) -> list[str]:
    """The lines that are neither blank nor comments."""
    lines = (line.strip() for line in path.read_text(encoding="utf-8-sig").splitlines())
    return [line for line in lines if line and not line.startswith("#")]


def read_cases(path: Path) -> list[Case]:
    cases = []
    for line in read_lines(path):
        match = LINE.fullmatch(line)
        if not match:
            raise InputError(f"{path.name}: expected `BUG open|mended [alone] SCRIPT [ARGUMENTS]`, not `{line}`")
        bug, state, alone, command = match.groups()
        case = Case(bug, state, " ".join(command.split()), bool(alone))
        if not (path.parent / case.script).is_file():
            raise InputError(f"{path.name}: there is no script {case.script}")
        cases.append(case)
    return cases


def is_wanted(case: Case, word: str) -> bool:
    if span := re.fullmatch(r"B(\d+)-B?(\d+)", word):
        return case.bug in [f"B{n}" for n in range(int(span[1]), int(span[2]) + 1)]
    script = Path(case.script)
    return word.rstrip("/") in (case.bug, case.state, case.command, case.script, script.name, str(script.parent))


def choose(cases: list[Case], words: list[str]) -> list[Case]:
    """The cases that any of the words names. Each word must name one, so that a typo cannot pass for a success."""
    for word in words:
        if not any(is_wanted(case, word) for case in cases):
            raise InputError(f"no case matches `{word}`")
    return [case for case in cases if any(is_wanted(case, word) for word in words)]


def check_known_issues(cases: list[Case], readme: str) -> None:
    """The README's section of known issues must name the open bugs, and no others."""
    section = readme.partition("\n## Known issues\n")[2].partition("\n## ")[0]
    differing = set(re.findall(r"\bB\d+\b", section)) ^ {case.bug for case in cases if case.state == "open"}
    if differing:
        raise InputError(f"cases.txt and the README's known issues disagree about {' '.join(sorted(differing))}")
