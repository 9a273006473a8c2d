# case: B364 mended
"""With deploy/haproxy.cfg, one lost packet closes every client's connection to a healthy primary.

docs/operate/deploying.md: "For a client that does not support Sentinel, run HAProxy beside it with `haproxy.cfg`."

Twenty clients write through HAProxy, and one subscribes. Another connects, and the network loses the first SYN that
HAProxy sends for it. No node fails, and every health check passes. `control` loses nothing. It needs nft.
"""

import subprocess
import threading
import time

from cluster import Conn
from deploy_rig import Site, main, need, shipped, wait_for

WRITERS = 20
LOSE_ONE_SYN = """table ip network { chain input { type filter hook input priority 0;
    tcp dport 7000 tcp flags syn limit rate 1/hour burst 1 packets drop; }; }"""


def scene(program: str, is_control: bool) -> tuple[object, str]:
    site = Site(program)
    (site.dir / "haproxy.cfg").write_text(shipped("haproxy.cfg"))
    site.spawn("haproxy", "haproxy", "-db", "-f", site.dir / "haproxy.cfg")

    def connect() -> Conn:
        return site.client("a", 6379)

    need(wait_for(lambda: connect()("SET", "count", 0) == "OK"), "HAProxy does not lead to the primary")
    subscriber, epoch = connect(), site.status("a")["members"][0]["epoch"]
    subscriber("SUBSCRIBE", "news")
    closed, done = [], threading.Event()

    def write(client: Conn) -> None:
        try:
            while not done.is_set():
                client("INCR", "count")
        except OSError as error:
            closed.append(error)

    writers = [threading.Thread(target=write, args=[connect()], daemon=True) for _ in range(WRITERS)]
    for writer in writers:
        writer.start()
    time.sleep(1)
    if not is_control:
        subprocess.run(["nft", "-f", "-"], input=LOSE_ONE_SYN, text=True, check=True)
    wait_for(connect, 10)
    time.sleep(2)
    done.set()
    for writer in writers:
        writer.join()
    need(site.status("a")["members"][0]["epoch"] == epoch, "the primary changed")
    subscribers = site.client("a")("PUBSUB", "NUMSUB", "news")[1]
    return (
        bool(closed),
        f"{len(closed)} of {WRITERS} writers lost their connections in mid-write, "
        f"and {subscribers} of 1 subscribers is left",
    )


main(scene)
