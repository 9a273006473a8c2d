# case: B341 mended
"""An archive that is made during an unfinished upgrade, while etcd is down, cannot be read by the old program.

docs/operate/upgrading.md: "Until step 4, every node writes and sends only the old release's formats, so the old program
can read all data and all archives."

Every node is upgraded, and `finish-upgrade` is never run. etcd stops, which writes survive. Each program then makes an
archive, and the old one must be able to check both. `control` leaves etcd up.
"""

from deploy_rig import Site, main
from released import released


def scene(new: str, is_control: bool) -> tuple[object, str]:
    old = released()
    site = Site(old)
    for name in "dcba":
        site.restart(name, new)
    if not is_control:
        site.etcd.kill()
    seen, is_bug = [], False
    for label, program in [("new", new), ("old", old)]:
        code, text = site.run("backup", "127.0.0.4:7000", site.dir / label, program=program)
        step = f"the {label} program's backup"
        if code == 0:
            step, (code, text) = f"the old program's check of {step}", site.run("check-backup", site.dir / label)
            is_bug |= code != 0
        seen.append(f"{step} exits {code}: {text.splitlines()[-1]}")
    return is_bug, "; ".join(seen)


main(scene)
