# case: B523 mended
"""An `XADD` of eight million short words is refused on a small node, though its record has 32 MB.

limits.md: "Any node accepts a full record of five million keys or nine million elements, in one command".

With `control`, there are a million words.
"""

from cluster import Cluster, Err
from scenes import main


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, 7000, n=2, memory="64MiB", oom_mib=3000)
    client = cluster.conn(cluster.ready(), 200)
    words = 1_000_000 if control else 8_000_000
    client.s.sendall(b"*%d\r\n$4\r\nXADD\r\n$1\r\nk\r\n$1\r\n*\r\n" % (words + 3) + b"$3\r\nabc\r\n" * words)
    reply = client.read()
    return isinstance(reply, Err), f"it got {reply}"


main(scene)
