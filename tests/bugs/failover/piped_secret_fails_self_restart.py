#!/usr/bin/env python3
# case: B362 mended
"""The nodes get their peer secret from a pipe, as with `--peer-secret-file <(vault …)`. The operator runs `abreast
recover`.

docs/operate/security.md allows that: "Secrets from the environment or a pipe are read only at the start."
docs/operate/runbooks.md, after `recover`: "Running ones restart by themselves." The control gives the secret in a file.

usage: piped_secret_fails_self_restart.py ABREAST [control]"""

import os
import subprocess
import sys
import time

from operator_rig import Rig, run, verdict, wait_for
from waits import NOTHING_WAS_PUT_BACK

SECRET = "0123456789abcdef0123456789abcdef\n"


class Piped(Rig):
    def start(self, i: int) -> None:
        reading, writing = os.pipe()
        os.write(writing, SECRET.encode())
        os.close(writing)
        source = f"{self.dir}/secret" if "control" in sys.argv else f"/dev/fd/{reading}"
        with open(f"{self.dir}/n{i}.log", "ab") as log:
            self.p[i] = subprocess.Popen(
                [*self.command(i), "--peer-secret-file", source], stderr=log, pass_fds=[reading]
            )
        os.close(reading)


def main() -> None:
    rig = Piped(sys.argv[1])
    rig.put("secret", SECRET)
    rig.up()
    recover = [rig.bin, "recover", "--force", "--dir", rig.folder(0), "--coordinator", rig.url, NOTHING_WAS_PUT_BACK]
    subprocess.run(recover, check=True, capture_output=True)
    time.sleep(5)
    is_back = wait_for(lambda: rig.in_sync() == 3 and rig.report(0)["epoch"] > 1_000_000, 20)
    verdict(not is_back, f"{sum(map(rig.alive, range(3)))} of 3 nodes run; n0 last said: {rig.log(0, 1)}")


run(main)
