# case: B399 mended
"""`abreast up` cannot start with a configuration file that has `cluster-listen`.

docs/operate/configuration.md: "One file serves every `abreast` command", and "`abreast up` passes the file on to its
nodes, but chooses their names, folders, addresses and coordinator itself."

`control` has `sentinel-listen` in the file instead.
"""

from deploy_rig import Folder, main, need, wait_for


def scene(program: str, is_control: bool) -> tuple[object, str]:
    folder, key = Folder(), "sentinel-listen" if is_control else "cluster-listen"
    (folder.dir / "abreast.toml").write_text(f'memory = "64MiB"\n{key} = "127.0.0.1:7400"\n')
    up = folder.spawn("up", program, "up", "--dir", folder.dir / "data", "--config", folder.dir / "abreast.toml")
    need(wait_for(lambda: up.poll() is not None or "Abreast is up" in folder.log("up")), "`up` said nothing")
    return up.poll() is not None, f"with `{key}` in the file, `up` says: {folder.log('up').splitlines()[0]}"


main(scene)
