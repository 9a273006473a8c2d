# case: B676 mended
"""A follow of another server that has the same address, as `localhost:6379` on two machines, stops a running one.

usage: same_address_stops_follow.py ABREAST

The second import shut out the first before it found that it could not go on from there. It must be refused, and leave
the first alone. A proxy stands for the address, and leads the second import elsewhere.
"""

import socket
import threading

from moving_rig import REDIS_PORT, Import, Redis, new_cluster, no_scene, verdict
from proxy import until

SHARED_PORT = 17140
URL = f"redis://127.0.0.1:{SHARED_PORT}"


def serve(listener: socket.socket) -> None:
    while True:
        ends = listener.accept()[0], socket.create_connection(("127.0.0.1", target.port))
        for pair in ends, ends[::-1]:
            threading.Thread(target=until(lambda: False), args=pair, daemon=True).start()


_, cluster = new_cluster(n=2)
target = one = Redis()
other = Redis(port=REDIS_PORT + 1)
threading.Thread(target=serve, args=[socket.create_server(("127.0.0.1", SHARED_PORT))], daemon=True).start()
first = Import(URL, "--follow")
if not first.follows():
    no_scene(f"the import does not follow: {first.output}")
target = other
second = Import(URL, "--follow")
refusal = second.wait()
second.show()
target = one
one("SET", "key", 1)
code = first.cut_over()
first.show()
verdict(not refusal or code or cluster("GET", "key") != b"1", f"the first exited with {code}, the second {refusal}")
