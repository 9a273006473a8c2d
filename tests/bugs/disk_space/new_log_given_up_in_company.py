# case: B653 mended
"""A restarted backup still gives up the log that it began anew, if it hears any node that is of no help.

Of four nodes, n1 and n3 were left behind. n2 fails, and n1 begins a new log while its copy comes. Writes are
acknowledged by n0 and n1. Then both lose power. n1 and n3 start, and n0 does 10 s later. No disk was harmed. But n1 has
set the acknowledged log aside and counts as having lost data, so three nodes of four elect nobody.

Should: they ask only about n2, as after any restart, and go on at the operator's word with every write.

With `control` n0 starts at once, and with `alone` n3 starts only with n0.
"""

import os
import re
import sys
import time

import new_log_is_given_up as earlier

from storage_rig import need, run, wait_for


class Four(earlier.SlowToN1):
    """n3 is stopped whenever n1 is."""

    def __init__(self, program: str) -> None:
        super().__init__(program, 4)

    def kill(self, i: int) -> None:
        for node in [1, 3] if i == 1 else [i]:
            super().kill(node)


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    earlier.SlowToN1 = Four  # type: ignore[misc, assignment]
    cluster = earlier.leave_n1_behind(program)
    cluster.kill(2)
    cluster.start(1)
    need(wait_for(lambda: cluster.ask(0, "SET", "x", 1) == "OK", 12), "no log was begun anew")
    saved = [f"new:{n}" for n in range(50) if cluster.ask(0, "SET", f"new:{n}", 1) == "OK"]
    cluster.kill(0)
    cluster.kill(1)
    need(not any("installing" in line for line in cluster.log(1)), "the copy came too soon")
    cluster.rate = 1e9
    early, late = ([1], [0, 3]) if "alone" in sys.argv[2:] else ([1, 3], [0])
    for i in early:
        cluster.start(i)
    time.sleep(0 if is_control else 10)
    for i in late:
        cluster.start(i)

    def writer() -> list[int]:
        return [i for i in range(cluster.count) if cluster.ask(i, "SET", "x", 2) == "OK"]

    if not earlier.go_on_without_n2(cluster):
        return True, f"they did not ask about n2, or did not take the word:\n{cluster.command('status', 1)[1]}"
    seen = "writes went on"
    if is_stuck := not wait_for(writer, 15):
        seen = f"no primary after 15 s:\n{cluster.command('status', 1)[1]}\n"
        for offer in re.findall(r"add (--yes .*) to go on", cluster.command("accept-loss", 1)[1]):
            seen += f"accept-loss {offer} exited with {cluster.command('accept-loss', 1, *offer.split())[0]}"
    seen += f"; n1 went back: {any('goes back' in line for line in cluster.log(1))}"
    if not (found := wait_for(writer, 15)):
        return True, seen
    lost = sum(cluster.ask(found[0], "GET", key) is None for key in saved)
    return is_stuck or lost > 0, f"{seen}; {lost} of {len(saved)} acknowledged writes are gone"


if __name__ == "__main__":
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    run(scene)
