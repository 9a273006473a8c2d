# case: B434 mended
"""One `SCRIPT FLUSH` takes effect twice, so a script that is sent again after its `NOSCRIPT` is lost again.

The flush empties the primary's cache as it is logged, and ends the cache's generation when it commits. In between, a
client gets `NOSCRIPT`, sends its script again with `EVAL`, and is answered. Its next `EVALSHA` gets `NOSCRIPT` again,
though there was only one flush. No order of the four commands gives those replies. The backups are paused for 70
milliseconds here, only to make the commit's timing sure.

Promise (features.md): "Scripts and libraries are read at the transaction's position, as keys are", and a script from
`EVAL` is kept until its node restarts or needs the room.

usage: one_script_flush_strikes_twice.py ABREAST [control]   (control: the flush has committed before the first call)
"""

import hashlib
import signal
import time

from clocks_rig import judge
from cluster import Cluster, Err, enc

SCRIPT = b"return 1"
CALL = ("EVALSHA", hashlib.sha1(SCRIPT).hexdigest(), 0)


def shows(binary: str, is_control: bool) -> object:
    cluster = Cluster(binary, 7000)
    primary = cluster.ready()
    client, admin = cluster.conn(primary), cluster.conn(primary)
    paused = [] if is_control else [cluster.p[i] for i in range(3) if i != primary]
    assert not isinstance(admin("SCRIPT", "LOAD", "return 'another'"), Err)
    assert client("EVAL", SCRIPT, 0) == client(*CALL) == 1
    for node in paused:
        node.send_signal(signal.SIGSTOP)
    time.sleep(0.02)
    admin.s.sendall(enc(("SCRIPT", "FLUSH")))
    time.sleep(0.05)
    first = client(*CALL)
    assert client("EVAL", SCRIPT, 0) == 1
    for node in paused:
        node.send_signal(signal.SIGCONT)
    assert admin.read() == "OK"
    second = client(*CALL)
    print(f"EVALSHA gave {first!r}; after EVAL it gave {second!r}")
    return all(str(reply).startswith("NOSCRIPT") for reply in (first, second))


judge(shows)
