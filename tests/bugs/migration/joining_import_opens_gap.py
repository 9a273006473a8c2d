# case: B483 mended
"""Just after another import has run, a followed command destroys a client's key, and the cut-over exits with 0.

usage: joining_import_opens_gap.py ABREAST [control]

A quiet Redis is followed, and a client makes `job` in the cluster. A second server's one key is imported. Its claim
marks the watch as having a single writer, so the follower's next block is not checked against the clients' keys. The
source makes and deletes a `job` of its own, and the client's is gone.

In the control there is no second import.
"""

import time

from moving_rig import IS_CONTROL, REDIS_PORT, Import, Redis, follow, new_cluster, no_scene, verdict

_, cluster = new_cluster(n=2)
first, second = Redis(), Redis(port=REDIS_PORT + 1)
second("SET", "other", 1)
importer = follow(first)
first.pipe([["SET", "first", 1], ["WAIT", 1, 5000]])
time.sleep(0.5)
cluster("SET", "job", "ours")
if not IS_CONTROL and Import(second.url).wait():
    no_scene("the second server was not imported")
first.pipe([["MULTI"], ["SET", "job", "theirs"], ["DEL", "job"], ["EXEC"]])
code = importer.cut_over()
importer.show()
job = cluster("GET", "job")
verdict(job != b"ours", f"exit {code}; the client's key is now {job}")
