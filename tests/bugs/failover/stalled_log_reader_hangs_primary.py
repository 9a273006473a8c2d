#!/usr/bin/env python3
# case: B354 mended
"""The program that collects the primary's standard error stops reading, as a hung journald or log driver does.

The application calls a script that uses `redis.log`, within its limit of 100 lines a second. Eight other clients only
send SET. docs/reference/limits.md, Timeouts: "Every request ends in a reply, an error or a closed connection", and the
log is not among the things that one can wait for. docs/operate/monitoring.md: /primary answers 200 "while the node
takes writes".
So those clients should get answers, or another node should take over. In the control the collector goes on reading.

usage: stalled_log_reader_hangs_primary.py ABREAST [control]"""

import signal
import subprocess
import sys
import time

from operator_rig import Conn, Rig, run, verdict

PATIENCE = 40


class Collected(Rig):
    def start(self, i: int) -> None:
        with open(f"{self.dir}/n{i}.log", "ab") as log:
            self.others.append(subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=log))
        self.p[i] = subprocess.Popen(self.command(i), stderr=self.others[i].stdin)


def is_answered(client: Conn) -> bool:
    try:
        client.read()
    except TimeoutError:
        return False
    except OSError:
        pass
    return True


def main() -> None:
    rig = Collected(sys.argv[1]).up()
    writers = [rig.conn(0, timeout=0.5) for _ in range(8)]
    if "control" not in sys.argv:
        rig.others[0].send_signal(signal.SIGSTOP)
    for application in [rig.conn(0, timeout=2) for _ in range(4)]:
        for _ in range(100):
            application.send("EVAL", "redis.log(redis.LOG_WARNING, ARGV[1])", 0, "w" * 900)
            if not is_answered(application):
                break
            time.sleep(0.015)

    for nth, writer in enumerate(writers):
        writer.send("SET", f"key{nth}", 1)
    time.sleep(1 if "control" in sys.argv else PATIENCE)
    hung = sum(not is_answered(writer) for writer in writers)
    checks = [path for path in ("/health", "/ready", "/primary") if rig.passes(0, path)]
    seen = rig.report(1)
    verdict(
        hung > 0 and seen["primary"] == "n0",
        f"{hung} of 8 SETs have no answer; n0 passes {checks}; n1 names {seen['primary']} as primary, "
        f"with troubles {seen['troubles']}",
    )


run(main)
