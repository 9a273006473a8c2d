# case: B372 mended
# nodes may exit: the signal goes to the node inside its container
"""In a container, a node that is still starting ignores SIGTERM, and goes on to serve until it is killed.

docs/operate/upgrading.md, Stopping a node: on SIGTERM a node exits, and a primary first hands over.
docs/operate/deploying.md, Kubernetes: "a primary hands over before it stops".

deploy/Dockerfile makes the node process 1, to which Linux delivers only the signals that it handles. Here the node is
process 1 of its own namespace, and gets SIGTERM while it waits for etcd. `control` sends that once the node serves.
"""

import os
import signal
import time
from pathlib import Path

from deploy_rig import Site, main, need, wait_for


def scene(program: str, is_control: bool) -> tuple[object, str]:
    site = Site(program)
    site.stop("d")
    site.etcd.send_signal(signal.SIGSTOP)
    container = site.spawn("d", "unshare", "--pid", "--kill-child", program, "node", "--config", site.dir / "d.toml")
    time.sleep(1)
    node = int(Path(f"/proc/{container.pid}/task/{container.pid}/children").read_text())
    if is_control:
        site.etcd.send_signal(signal.SIGCONT)
        site.wait_ready("d")
        time.sleep(1)
    need(container.poll() is None, "the node did not start")
    os.kill(node, signal.SIGTERM)
    site.etcd.send_signal(signal.SIGCONT)
    if wait_for(lambda: container.poll() is not None, 30):
        return False, "the node stopped"
    return (
        True,
        f"30 s after SIGTERM, when its grace period ends, the node still runs, and answers {site.client('d')('PING')}",
    )


main(scene)
