# case: B712 mended
"""A truncation that covers uncommitted log makes a primary restart, and drop saved writes that only its memory has.

Two nodes of 64 MiB. Their link fails while three writes of 2 MB are under way, and both logs are truncated.
When the link is back, the backup asks for those writes. The primary had left them to its disk.

Promise (formats.md): the node goes on in a new segment, and takes a checkpoint past the old one.
With `control` nothing is truncated.
"""

import glob
import os

from zones_rig import Cluster, NoScene, encode, main, wait_for

SAVED = [f"saved{number}" for number in range(100)]
HELD = [f"held{number}" for number in range(3)]
VALUE_BYTES = 2_150_000  # More than memory keeps of the log that is readable.


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, dict.fromkeys("ab"))
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    if set(cluster.conn("a").pipe([("SET", key, 1) for key in SAVED])) != {"OK"}:
        raise NoScene("writes were refused")

    def logs(name: str) -> list[str]:
        return glob.glob(f"{cluster.dir}/{name}/log/*.log")

    # Each request lacks only its end, so that it is taken before the lease lapses.
    writes = [(cluster.conn("a").socket, encode(["SET", key, os.urandom(VALUE_BYTES)])) for key in HELD]
    for client, request in writes:
        client.sendall(request[:-2])
    # The stream ends, so the next has to read that log again.
    cluster.rule("a", "b", "meta l4proto tcp reject with tcp reset")
    for client, request in writes:
        client.sendall(request[-2:])
    wait_for(lambda: sum(map(os.path.getsize, logs("a"))) > 2 * VALUE_BYTES, 10, "uncommitted log")
    wait_for(lambda: cluster.primary() is None, 10, "lapse")
    if not is_control:
        for path in logs("a") + logs("b"):
            os.truncate(path, 0)
        wait_for(lambda: all("cut short" in cluster.log(name, 50) for name in "ab"), 30, "notice")
    cluster.heal()

    def has_all() -> bool:
        return all(cluster.ask(name, "EXISTS", *SAVED, timeout=5) == len(SAVED) for name in "ab")

    do_agree = wait_for(lambda: has_all() and cluster.cli("verify", "a")[0] == 0, 30)
    restarted = [name for name in "ab" if "this node must stop" in cluster.log(name, 1000)]
    if restarted or not do_agree:
        return True, f"restarted: {restarted}\n{cluster.status('a')}"
    cluster.kill("a", "b")
    for name in "ab":
        cluster.start(name)
    is_back = wait_for(has_all, 30)
    return not is_back, f"no node restarted; after a kill, all saved writes are back: {is_back}"


main(scene)
