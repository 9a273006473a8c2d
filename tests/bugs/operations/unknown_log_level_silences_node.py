#!/usr/bin/env python3
# case: B394 mended
# nodes may exit: one is given a bad option
"""The nodes are given `--log warning`, Redis's name for that level, with `--log-format json` as in deploy/abreast.toml.

docs/operate/configuration.md: `log` is "`error`, `warn`, `info` or `debug`; or by crate". docs/operate/runbooks.md, A
node is down: "`journalctl -u abreast` says why it stopped." So a node should refuse that value, or else say why it
stops, which here is that its coordinator has no cluster. The control gives `--log warn`.

usage: unknown_log_level_silences_node.py ABREAST [control]"""

import sys

from operator_rig import Rig, run, verdict


def main() -> None:
    rig = Rig(sys.argv[1], options=["--log-format", "json", "--log", "warn" if "control" in sys.argv else "warning"])
    rig.start(0)
    code = rig.p[0].wait(60)
    verdict(not rig.log(0), f"the node exited with {code}, and said: {rig.log(0, 1) or 'nothing'}")


run(main)
