# case: B479 mended
"""A killed follower cannot go on if a client deleted one of the cluster's own keys while the import was starting.

usage: deleted_own_key_blocks_resume.py ABREAST [control]

An application works off its jobs in database 1, and deletes each. Redis, which uses only database 0, is followed into
the cluster. The import starts the cluster's watch, and only later lists the cluster's own keys. A job that is deleted
in between is on the first list and not on the second. So once the import is killed, the next run takes that job for
"a part of the copy", refuses, and advises --flush. Release 0.3.0 goes on.

In the control the application starts to work once the import is following.
"""

import threading
import time

from moving_rig import IS_CONTROL, Import, Redis, follow, new_cluster, verdict

nodes, cluster = new_cluster(n=2)
redis = Redis(options=["--enable-debug-command", "yes"])
redis("DEBUG", "POPULATE", 200_000)
application, done = nodes.conn(nodes.primary()), threading.Event()
application.pipe([["SELECT", 1], *(["SET", f"job:{number}", 1] for number in range(3000))])


def work() -> None:
    for number in range(3000):
        if done.wait(0.01):
            return
        application("DEL", f"job:{number}")


worker = threading.Thread(target=work, daemon=True)
if not IS_CONTROL:
    worker.start()
importer = follow(redis)
if IS_CONTROL:
    worker.start()
time.sleep(1)
importer.kill()
redis("SET", "later", 1)
again = Import(redis.url, "--follow")
code = again.cut_over() if again.follows() else again.wait()
done.set()
again.show()
later = cluster("GET", "later")
verdict(code or later != b"1", f"exit {code}; the source's later write is {later}")
