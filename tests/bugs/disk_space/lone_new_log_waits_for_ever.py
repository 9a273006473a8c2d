# case: B652 mended
# case: B652 mended -- running control
# case: B652 mended -- other
"""The last node left has begun its log anew, and restarted. `accept-loss` says to wait for a search that never ends.

n1 was left behind, and begins a new log while its copy comes. Then n0 and n2 are gone for good. n1's old store is
sound, but it no longer goes back to that while it hears nobody, and still reports a search. So `status` says that it
has lost its store, the dry run offers to lose everything, and `accept-loss --yes` says "try again shortly" for ever.
The runbook's remedy for that is "Wait". It should say to start a second node, or go back.

One command must keep the old store, as its dry run has shown. With `control` a second node is started on an empty
folder first. With `other` that node is also the one that is asked. With `running` n1 is not restarted.

Only the plain case shows B652 itself. The others guard its fix: `other` fails if an acceptance is not passed on to n1,
and `running control` if the command is not repeated after n1's restart. All fail if the offer leaves out the old log.
"""

import os
import re
import shutil
import sys

from new_log_is_given_up import leave_n1_behind

from storage_rig import need, run, wait_for


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = leave_n1_behind(program)
    cluster.kill(2)
    cluster.start(1)
    need(wait_for(lambda: cluster.ask(0, "SET", "x", 1) == "OK", 12), "no log was begun anew")
    cluster.kill(0)
    need(not any("installing" in line for line in cluster.log(1)), "the copy came too soon")
    cluster.rate = 1e9
    if "running" not in sys.argv[2:]:
        cluster.kill(1)
        cluster.start(1)
    shutil.rmtree(cluster.folders[2])
    asked = 2 if "other" in sys.argv[2:] else 1
    if has_company := is_control or asked == 2:
        cluster.start(2)

    def dry_run() -> list[tuple[str, str]]:
        return re.findall(r"add (--yes --after (\d+).*) to go on", cluster.command("accept-loss", asked)[1])

    if not wait_for(lambda: any(int(after) > 1000 for _, after in dry_run()), 20):
        return True, f"no offer keeps the old store: {dry_run()}"
    offer = dry_run()[0][0]
    said = cluster.command("accept-loss", asked, *offer.split())[1].splitlines()[-1]
    if not has_company:
        cluster.start(2)
    found = wait_for(lambda: [i for i in (1, 2) if cluster.ask(i, "SET", "x", 2) == "OK"], 40)
    keys = cluster.ask(found[0], "DBSIZE") if found else None
    return "still looking" in said or keys != 1001, f"accept-loss {offer}: {said}; {keys} keys are served"


if __name__ == "__main__":
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    run(scene)
