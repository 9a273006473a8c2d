#!/usr/bin/env python3
# case: B236 mended -- busy
# case: B236 mended -- lost
"""A primary that gets SIGTERM asks once for a handover, and exits at once if that is refused.
- busy: an operator's `switchover --to` a member that is down is still waiting. The writes in flight get -UNCERTAIN,
  and the backups hold an election, though two were ready.
- lost: a backup has just died, and the swap that drops it from the sync set is not done. The primary exits before
  it is, and the two sound backups that are left can elect nobody.
Should: "On SIGTERM a primary first hands its role to a backup ... If no backup takes over within 2 seconds it exits
anyway" (docs/operate/upgrading.md; P45).
usage: sigterm_skips_handover.py ABREAST [busy|lost|control]   (exit 1: the bug shows)"""

from rewind import *


def shows():
    how = sys.argv[2] if len(sys.argv) > 2 else "busy"
    cl = Cluster(sys.argv[1], 23940, n=4)
    assert cl.ready() == 0
    wait_for_sync_set(cl, 0, 1, 2, 3)
    errors = []

    def write():
        c = cl.conn(0)
        try:
            while not isinstance(reply := c("INCR", "count"), Err):
                pass
            errors.append(reply.split()[0])
        except OSError:
            errors.append("closed")

    writers = [threading.Thread(target=write) for _ in range(8)]
    if how != "lost":
        cl.kill(3)
        wait_for_sync_set(cl, 0, 1, 2)
    for writer in writers:
        writer.start()
    if how == "busy":
        order = cl.conn(0)
        order.s.sendall(enc(["ABREAST", "SWITCHOVER", "n3"]))
    time.sleep(1)
    if how == "lost":
        # The pause only widens the moment between the backup's death and the swap.
        freeze(cl, 0)
        cl.kill(3)
    cl.p[0].terminate()
    cl.p[0].send_signal(signal.SIGCONT)
    assert cl.p[0].wait(30) == 0
    for writer in writers:
        writer.join()
    said = [line.strip() for line in cl.log(0, 30).splitlines() if "hand" in line or "took over" in line]
    print(f"{said}; writers got {errors}; the primary is now {cl.primary(8)}")
    return any("could not hand over" in line for line in said)


judge(shows)
