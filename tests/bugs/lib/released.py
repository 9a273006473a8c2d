"""The last release's program, which upgrades begin from."""

import subprocess

from paths import ROOT


def released() -> str:
    """Its path. The first call builds it, unless `make released` has."""
    return subprocess.check_output([ROOT / "scripts/build-released.sh"], text=True).strip()
