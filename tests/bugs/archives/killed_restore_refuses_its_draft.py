# case: B398 mended
"""A restore that is killed while it writes `node.json` cannot be run again.

docs/operate/archives.md, Restoring: "If it is interrupted, run it again. If it had already written `node.json`, it says
so, and you must empty the data folder first."

strace kills the restore as it syncs `node.new`, the draft of `node.json`. `control` kills it as it is about to create
that.
"""

import subprocess

from deploy_rig import Site, main, need


def scene(program: str, is_control: bool) -> tuple[object, str]:
    site = Site(program, "abc")
    site.client("a")("SET", "key", "value")
    need(site.run("backup", "127.0.0.3:7000", site.dir / "monday")[0] == 0, "no archive")
    folder = site.dir / "restored"
    restore = ["restore", site.dir / "monday", "--dir", folder, "--coordinator", "etcd://127.0.0.1:2379/albums-2"]
    calls = "openat" if is_control else "fsync,fdatasync"
    strace = ["strace", "-f", "-P", folder / "node.new", "-e", f"inject={calls}:signal=KILL"]
    killed = subprocess.run(
        [*map(str, [*strace, program, "--config", site.dir / "a.toml", *restore])], capture_output=True, timeout=60
    )
    left = sorted(entry.name for entry in folder.iterdir())
    need(killed.returncode != 0 and "node.json" not in left, "the restore was not killed in time")
    code, text = site.run(*restore)
    return code != 0, f"the killed restore left {left}, and the next exits {code}: {text.splitlines()[-1]}"


main(scene)
