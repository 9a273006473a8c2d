"""The last node left has begun its log anew, and restarted. `accept-loss` says to wait for a search that never ends.

n1 was left behind, and begins a new log while its copy comes. Then n0 and n2 are gone for good. n1's old store is
sound, but it no longer goes back to that while it hears nobody, and still reports a search. So `status` says that it
has lost its store, the dry run offers to lose everything, and `accept-loss --yes` says "try again shortly" for ever.
The runbook's remedy for that is "Wait". It should say to start a second node, or go back.

With `control` a second node is started on an empty folder first.
"""

import os
import re
import shutil
import sys
import time

from new_log_is_given_up import leave_n1_behind

from storage_rig import need, run, wait_for


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = leave_n1_behind(program)
    cluster.kill(2)
    cluster.start(1)
    need(wait_for(lambda: cluster.ask(0, "SET", "x", 1) == "OK", 12), "no log was begun anew")
    cluster.kill(0)
    need(not any("installing" in line for line in cluster.log(1)), "the copy came too soon")
    cluster.kill(1)
    cluster.start(1)
    if is_control:
        shutil.rmtree(cluster.folders[2])
        cluster.start(2)
    time.sleep(20)
    offer = re.findall(r"add (--yes .*) to go on", cluster.command("accept-loss", 1)[1])[0]
    said = cluster.command("accept-loss", 1, *offer.split())[1].splitlines()[-1]
    return "still looking" in said, f"accept-loss {offer}: {said}"


if __name__ == "__main__":
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    run(scene)
