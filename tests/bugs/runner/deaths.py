"""The processes of a case that crashed or exited unasked, as watch/sitecustomize.py has noted them."""

import json
import signal
from dataclasses import dataclass
from pathlib import Path

# The folder that must be on a script's path.
WATCH = Path(__file__).resolve().parent / "watch"


@dataclass(frozen=True)
class Death:
    # "crash" or "exit".
    kind: str
    # As `subprocess` gives it.
    status: int
    command: str
    last_words: list[str]

    def describe(self) -> str:
        how = (
            f"signal {-self.status} ({signal.strsignal(-self.status)})" if self.status < 0 else f"status {self.status}"
        )
        return "\n".join([f"Unexpected {self.kind}, with {how}: {self.command}", *self.last_words, ""])


def read_deaths(notes: Path) -> list[Death] | None:
    """None if nobody was watching."""
    lines = [json.loads(line) for line in notes.read_text().splitlines()]
    return [Death(**line) for line in lines if line["kind"] != "watching"] if lines else None
