# case: B400 mended
# nodes may exit: one is given a bad option
"""`advertise = "HOST"`, with no port, is taken without a word, and Sentinel clients are then sent to port 0.

docs/operate/configuration.md: `advertise` is "The address that clients are given for this node, as by `SENTINEL`."

Only the backup b has that line, so all works until it becomes the primary. Refusing to start, or using the port of
`listen`, counts as right. `control` gives the port.
"""

from typing import Any

from deploy_rig import Site, get, main, need, wait_for


def scene(program: str, is_control: bool) -> tuple[object, str]:
    site = Site(program)
    site.stop("b")
    site.configure("b", advertise="127.0.0.2:7000" if is_control else "127.0.0.2")
    site.start("b")
    need(wait_for(lambda: site.nodes["b"].poll() or get("http://127.0.0.2:7300/ready")), "b neither serves nor exits")
    if site.nodes["b"].poll():
        need(not is_control, "b did not start")
        return False, "the node refuses the address"
    need(wait_for(lambda: site.run("switchover", "127.0.0.1:7000", "--to", "b")[0] == 0), "no switchover")

    def ask() -> Any:
        return site.client("c")("SENTINEL", "get-master-addr-by-name", "abreast")

    need(wait_for(lambda: (ask() or [None])[0] == b"127.0.0.2"), "c does not name b")
    warns = "Trouble:" in site.run("status", "127.0.0.1:7000")[1]
    return ask()[
        1
    ] != b"7000" and not warns, f"SENTINEL gives {ask()}, and `status` shows {'a' if warns else 'no'} trouble"


main(scene)
