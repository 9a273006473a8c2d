# case: B342 mended
"""After the authority has been rotated as the manual says, the follower's unit stays active and archives nothing more.

docs/operate/security.md, Rotating the authority. docs/operate/archives.md: "If its node fails or falls behind, it turns
to another". docs/reference/contract.md: a follower is "at most a few seconds behind and across failovers, until it is
stopped".

The command of abreast-follow@.service runs, and is restarted whenever it fails. All three steps of the rotation are
done, in the follower's own ca.pem too. Then the node that it follows is restarted. `control` renews the certificates
under the old authority.
"""

import os
import re
import subprocess
import time
from collections.abc import Callable
from typing import Any

from deploy_rig import Site, host, main, need, wait_for

NEW_KEY = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365"


def scene(program: str, is_control: bool) -> tuple[object, str]:
    site = Site(program, start=False)
    archive = site.dir / "week-02"

    def shell(command: Any) -> None:
        subprocess.run(command, shell=True, cwd=site.dir, check=True, capture_output=True)

    def issue(authority: str) -> None:
        for name in site.names:
            shell(
                f"{NEW_KEY} -subj /CN={name} -keyout {name}.key -out {name}.pem -CA {authority}.pem -CAkey "
                f"{authority}.key"
                f" -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{host(name)}"
            )

    def follow() -> Any:
        words, environment = site.unit("abreast-follow@.service", "ExecStart", site.dir, archive.name)
        return site.spawn("follower", *words, env=environment)

    for authority in ["old", "new"]:
        shell(f"{NEW_KEY} -subj /CN={authority} -keyout {authority}.key -out {authority}.pem")
    shell("cp old.pem ca.pem")
    issue("old")
    for name in site.names:
        files = {"tls-cert": f"{name}.pem", "tls-key": f"{name}.key", "tls-ca": "ca.pem"}
        site.configure(name, tls=["clients", "peers"], **{key: str(site.dir / file) for key, file in files.items()})
    need(site.run("init")[0] == 0, "init failed")
    for name in site.names:
        site.start(name)
    site.wait_ready()
    follower = follow()
    need(wait_for(lambda: "Following the log" in site.log("follower")), "the follower did not begin")

    signer = "old" if is_control else "new"
    steps: list[Callable[[], None]] = [
        lambda: shell("cat old.pem new.pem > ca.pem"),
        lambda: issue(signer),
        lambda: shell(f"cp {signer}.pem ca.pem"),
    ]
    for step in steps:
        step()
        time.sleep(4)
    site.stop("d")
    site.start("d")
    site.wait_ready()

    def trouble() -> str | None:
        code, text = site.run("status", "127.0.0.4:7000")
        return text if code or "Trouble:" in text else None

    # A node is ready once it hears the primary, which may be before the other backups have called it again.
    if not wait_for(lambda: trouble() is None):
        raise RuntimeError(trouble())
    write = f"redis-cli -p 7000 --tls --cacert {site.dir}/ca.pem AT 0 0 SET key value"
    position = int(subprocess.check_output(write.split(), env=os.environ | {"REDISCLI_AUTH": site.PASSWORD}).split()[0])

    for _ in range(30):
        time.sleep(2)
        follower = follow() if follower.poll() else follower
        archived = int(re.findall(r"covers positions \d+ to (\d+)", site.run("check-backup", archive)[1])[0])
        if archived >= position:
            return False, f"the archive has the write at position {position}"
    return (
        True,
        f"after 60 s the follower still runs, but its archive ends at {archived}, before the write at {position}: "
        f"{site.log('follower').splitlines()[-1]}",
    )


main(scene)
