# case: B366 mended
"""After HAProxy has been reloaded, its older connections stay with a primary whose machine has died.

docs/operate/deploying.md: a balancer "drops a node within 1.5 s of the node's last 200".
docs/operate/upgrading.md has HAProxy's addresses updated after each change of members, which is a reload.

A worker waits in BLPOP through deploy/haproxy.cfg, and connects again whenever it loses its connection. HAProxy is
reloaded. Then the primary stops answering, a backup takes over, and a job is pushed. `control` has no reload.
"""

import signal
import threading
import time

from deploy_rig import Site, main, need, shipped, wait_for


def scene(program: str, is_control: bool) -> tuple[object, str]:
    site = Site(program)
    (site.dir / "haproxy.cfg").write_text(shipped("haproxy.cfg"))
    haproxy = ["haproxy", "-db", "-f", site.dir / "haproxy.cfg"]
    first = site.spawn("haproxy", *haproxy)
    need(wait_for(lambda: site.client("a", 6379)("SET", "key", 1) == "OK"), "HAProxy does not lead to the primary")
    jobs = []

    def work() -> None:
        jobs.append(wait_for(lambda: isinstance(site.client("a", 6379, None)("BLPOP", "queue", 0), list), 170))

    threading.Thread(target=work, daemon=True).start()
    time.sleep(1)
    if not is_control:
        site.spawn("haproxy", *haproxy, "-sf", first.pid)
    time.sleep(3)
    site.nodes["a"].send_signal(signal.SIGSTOP)
    need(wait_for(lambda: site.client("a", 6379, 2)("RPUSH", "queue", "job") == 1), "no backup took over")
    pushed = time.time()
    if wait_for(lambda: jobs, 90):
        return False, f"the worker had the job after {time.time() - pushed:.1f} s"
    return True, "90 s after the new primary took a job, the worker still waits on the dead one"


main(scene)
