#!/usr/bin/env python3
# case: B21 mended -- elected
# case: B89 mended
# case: B89 mended -- write
# case: B111 mended -- emptied
# case: B111 mended -- trusted
# case: B111 mended -- rebuilt
# case: B151 mended -- alone
# case: B155 mended -- restarted
"""A value goes wrong in the primary's memory. At the next checkpoint both backups agree against it, and every node begins to work
the digest out from its log. That takes up to a minute for the largest checkpoints, which a delay stands for here. Meanwhile the
primary goes on serving the value.
Should: it serves nothing once it is contradicted, and yet a right primary is not replaced by backups that share a bug in replay.
Needs gcc, and the right to write /proc/PID/mem.
usage: wrong_primary_serves_during_audit.py ABREAST [elected|write|emptied|trusted|rebuilt|alone|restarted]   (exit 1: the bug shows; 2: the scene could not be set)
With `elected` the value goes wrong on a backup, which is then elected. That one only replayed the write, and does stop.
With `write` the primary must not build on the value either, and must keep its role while the backups go on serving.
With `emptied` one of the backups then comes back with an empty folder, which must not bring the value back.
With `trusted` an operator then trusts the primary, which must serve again without waiting for the audit.
With `rebuilt` an operator then rebuilds a backup. The other must go on serving, and all must once the audit has ended.
With `alone` an operator rebuilds both. The primary's own audit must not bring the value back, and `trust` must end the outage.
With `restarted` the primary is then also restarted before its audit has ended, which must not bring the value back either."""

import contextlib

from cluster import *
from shim import Shim
from wrong_value import RIGHT, WRONG, flip

SOURCE = r"""
ssize_t pread64(int fd, void *buffer, size_t size, off64_t offset) {
    if (on_thread("auditor")) sleep(SECONDS);
    return syscall(SYS_pread64, fd, buffer, size, offset);
}
"""


def main():
    cl, victim = Cluster(sys.argv[1], 27860), int("elected" in sys.argv)
    assert cl.ready() == 0
    assert cl.conn(0)("SET", "balance", RIGHT) == "OK"
    time.sleep(0.5)
    flip(cl.p[victim].pid)
    assert cl.conn(victim)("GET", "balance") == WRONG
    if victim:
        cl.cli("switchover", 0, "--to", "n1")
    else:
        assert cl.cli("verify", 0)[0] != 0
    end = time.time() + 20
    while WRONG in (answers := [cl.conn(i)("GET", "balance") for i in range(3)]) and time.time() < end:
        time.sleep(0.1)
    print("during the audit, the nodes answer", answers)
    if "write" in sys.argv:
        time.sleep(3)
        answers = [cl.conn(0)("INCR", "balance")] + [cl.conn(i)("GET", "balance") for i in (1, 2)]
        print("an INCR, and then the backups:", answers)
        return 0 if str(answers[0]).startswith("TRYAGAIN") and answers[1:] == [RIGHT, RIGHT] else 1
    if "emptied" in sys.argv and WRONG not in answers:
        time.sleep(1)
        cl.kill(2)
        shutil.rmtree(f"{cl.dir}/n2")
        cl.start(2)
        end = time.time() + 5
        while WRONG not in (answers := [cl.conn(0)("GET", "balance")]) and time.time() < end:
            time.sleep(0.02)
        print("with n2 empty, the primary answers", answers)
    if "trusted" in sys.argv and WRONG not in answers:
        time.sleep(1)
        assert cl.cli("trust", 0, "n0")[0] == 0
        end = time.time() + 20
        while isinstance(answer := cl.conn(0)("GET", "balance"), Err) and time.time() < end:
            time.sleep(0.1)
        print("once it is trusted, the primary answers", answer)
        return 1 if isinstance(answer, Err) else 0
    if "rebuilt" in sys.argv and WRONG not in answers:
        time.sleep(1)
        assert cl.cli("rebuild", 0, "n2")[0] == 0
        time.sleep(1)
        other, end = cl.conn(1)("GET", "balance"), time.time() + 40
        while (answers := [cl.conn(i)("GET", "balance") for i in range(3)]) != [RIGHT] * 3 and time.time() < end:
            time.sleep(0.1)
        print("n1 answers", other, "during the audit. After it, the nodes answer", answers)
        return 0 if [other] + answers == [RIGHT] * 4 else 1
    if "alone" in sys.argv and WRONG not in answers:
        time.sleep(1)
        assert [cl.cli("rebuild", 0, name)[0] for name in ("n1", "n2")] == [0, 0]
        end = time.time() + 12
        while WRONG not in (answers := [cl.conn(i)("GET", "balance") for i in range(3)]) and time.time() < end:
            time.sleep(0.05)
        print("after the audit, the nodes answer", answers, cl.cli("status", 0)[1], cl.cli("trust", 0, "n0")[1], sep="\n")
        if cl.primary() is None:
            return 1
    if "restarted" in sys.argv and WRONG not in answers:
        time.sleep(1)
        assert [cl.cli("rebuild", 0, name)[0] for name in ("n1", "n2")] == [0, 0]
        time.sleep(1)
        cl.kill(0), cl.start(0)
        end = time.time() + 12
        while WRONG not in answers and time.time() < end:
            time.sleep(0.05)
            with contextlib.suppress(OSError):
                answers = [cl.conn(i)("GET", "balance") for i in range(3)]
        print("after the restart, the nodes answer", answers, cl.cli("status", 0)[1], cl.cli("trust", 0, "n0")[1], sep="\n")
        if cl.primary() is None:
            return 1
    return 1 if WRONG in answers else 0


try:
    shim = Shim(SOURCE, SECONDS=8 if {"rebuilt", "alone", "restarted"} & {*sys.argv} else 60)
    with shim.preloaded():
        outcome = main()
    if outcome == 0:
        shim.assert_struck()
except Exception as error:
    print("could not set the scene:", repr(error))
    outcome = 2
sys.exit(outcome)
