# case: B401 mended
"""`abreast up --port` does not move a cluster's peer ports, so two clusters that began on the default port never run
together.

docs/reference/contract.md: `abreast up [--dir D] [--port 7000]` starts a cluster "on client ports PORT, PORT+1, …", and
"Run again, it finds its data".

Two folders are each used once with the default port. Then the first runs again, and the second is started with `--port
8000`. In `control` the second had that port from the start.
"""

from typing import Any

from deploy_rig import Folder, main, need, wait_for


def scene(program: str, is_control: bool) -> tuple[object, str]:
    folder = Folder()

    def up(log: str, name: str, port: int) -> Any:
        process = folder.spawn(log, program, "up", "--dir", folder.dir / name, "--port", port, "--", "--memory=64MiB")
        need(wait_for(lambda: process.poll() is not None or "Abreast is up" in folder.log(log)), "`up` said nothing")
        return process

    for name, port in [("first", 7000), ("second", 8000 if is_control else 7000)]:
        process = up(name, name, port)
        process.terminate()
        need(process.wait() == 0, "`up` failed")
    need(up("first-again", "first", 7000).poll() is None, "`up` failed")
    failed = up("second-again", "second", 8000).poll() is not None
    return failed, f"`up --port 8000` says: {folder.log('second-again').splitlines()[0]}"


main(scene)
