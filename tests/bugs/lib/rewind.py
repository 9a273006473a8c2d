"""Puts folders and the coordinator back to earlier states, for the scripts of tests/bugs."""

import traceback

from cluster import *
from waits import NOTHING_WAS_PUT_BACK, confirm_when_asked


def freeze(cl, *nodes):
    """A process runs on for a moment after it is sent the signal, so this waits until each has stopped."""
    for i in nodes:
        cl.p[i].send_signal(signal.SIGSTOP)
    for i in nodes:
        os.waitpid(cl.p[i].pid, os.WUNTRACED)


def stop(cl, *nodes):
    """As in a power cut: none of them outlives another."""
    for i in nodes:
        cl.p[i].send_signal(signal.SIGSTOP)
    for i in nodes:
        cl.kill(i)


def start(cl, *nodes):
    for i in nodes:
        cl.start(i)


def copy_files(cl, source, target):
    """A file-level copy, which the store notices."""
    shutil.rmtree(f"{cl.dir}/{target}", ignore_errors=True)
    subprocess.run(["cp", "-a", f"{cl.dir}/{source}", f"{cl.dir}/{target}"], check=True)


def copy(cl, source, target):
    """Stands for a block-level snapshot, which nothing shows to be a copy. The files by which a node's folder and a
    coordinator's are recognised never change in place, so a hard link keeps both their contents and their identity."""
    names = [name for name in ("seen.json", "1") if os.path.exists(f"{cl.dir}/{source}/{name}")]
    for name in names:
        os.link(f"{cl.dir}/{source}/{name}", f"{cl.dir}/link-{name}")
    copy_files(cl, source, target)
    for name in names:
        os.replace(f"{cl.dir}/link-{name}", f"{cl.dir}/{target}/{name}")


def put_back(cl, prefix, *names, copier=copy):
    """Puts each copy `PREFIX-NAME` in its folder's place. Returns a function that brings the real folders back."""
    for name in names:
        os.rename(f"{cl.dir}/{name}", f"{cl.dir}/real-{name}")
        copier(cl, f"{prefix}-{name}", name)

    def undo():
        for name in names:
            shutil.rmtree(f"{cl.dir}/{name}")
            os.rename(f"{cl.dir}/real-{name}", f"{cl.dir}/{name}")

    return undo


def hold_notes(cl):
    """Returns a function that puts each node's `seen.json` back as it is now, as if the node had died before its next.
    A hard link keeps the file's identity. Its old bytes in a newer file would mark the folder as a copy."""
    paths = [(f"{cl.dir}/n{i}/seen.json", f"{cl.dir}/held-n{i}.json") for i in range(cl.n)]
    for note, held in paths:
        os.link(note, held)
    return lambda: [os.replace(held, note) for note, held in paths]


def save(cl, value, key="balance"):
    end = time.time() + 30
    while cl.conn(cl.primary())("SET", key, value) != "OK":
        assert time.time() < end


def served(cl, wait=15, key="balance"):
    """What the primary shows, or None if there is no primary."""
    primary = cl.primary(wait)
    return None if primary is None else cl.conn(primary)("GET", key) or b"nothing"


def wait_for_sync_set(cl, *nodes):
    end = time.time() + 30
    while True:
        newest = max((name for name in os.listdir(f"{cl.dir}/coord") if name.isdigit()), key=int)
        if json.load(open(f"{cl.dir}/coord/{newest}"))["config"]["sync_set"] == [f"n{i}" for i in nodes]:
            return
        assert time.time() < end
        time.sleep(0.1)


def edit_value(cl, change):
    """Swaps the coordinator's value for one to whose config `change` has been applied."""
    while True:
        newest = max(int(name) for name in os.listdir(f"{cl.dir}/coord") if name.isdigit())
        value = json.load(open(f"{cl.dir}/coord/{newest}"))
        value["config"]["version"] += 1
        result = change(value["config"])
        with tempfile.NamedTemporaryFile("w", dir=cl.dir) as draft:
            json.dump(value, draft)
            draft.flush()
            try:
                os.link(draft.name, f"{cl.dir}/coord/{newest + 1}")
                return result
            except FileExistsError:
                pass


def serve_old_value(cl, nodes=(0, 1)):
    """Has the nodes begin a second history, as release 0.3 does on an old value. They would wait for the other members,
    so those are left out of the value until there is a primary."""

    def hide(config):
        members = config["members"]
        config["members"] = [members[i] for i in nodes]
        return [member for member in members if member not in config["members"]]

    others = edit_value(cl, hide)
    start(cl, *nodes)
    assert cl.primary() is not None
    edit_value(cl, lambda config: config["members"].extend(others))
    end = time.time() + 30
    while not all(others[0]["peer_address"] in open(f"{cl.dir}/n{i}/coordinator.json").read() for i in nodes):
        assert time.time() < end
        time.sleep(0.1)


def recover(cl, node=0, is_confirmed=True):
    """Runs `abreast recover` on that node's folder, as docs/operate/runbooks.md says."""
    members = ",".join(f"n{i}=127.0.0.1:{cl.base + 10 + i}" for i in range(cl.n))
    words = ["recover", "--coordinator", cl.url, "--dir", f"{cl.dir}/n{node}", "--members", members]
    subprocess.run([cl.bin, *words, *[NOTHING_WAS_PUT_BACK] * is_confirmed], check=True)


def remake_value(cl, node=0, is_confirmed=True):
    """The coordinator loses its value. It is recovered if the script has the argument `recover`. Otherwise it is made by
    hand, as release 0.2 had operators do: such values must still work. The operator confirms, truly or not, that no disk
    was put back."""
    if "recover" in sys.argv:
        shutil.rmtree(f"{cl.dir}/coord")
        return recover(cl, node, is_confirmed)
    shutil.rmtree(f"{cl.dir}/coord")
    members = ",".join(f"n{i}=127.0.0.1:{cl.base + 10 + i}" for i in range(cl.n))
    subprocess.run([cl.bin, "init", "--coordinator", cl.url, "--members", members], check=True, capture_output=True)
    value, node = json.load(open(f"{cl.dir}/coord/1")), json.load(open(f"{cl.dir}/n{node}/node.json"))
    config = value["config"]
    value["hash_secret"] = node["hash_secret"]
    config.update(cluster=node["cluster"], epoch=int(time.time()), sync_set=[m["name"] for m in config["members"]])
    json.dump(value, open(f"{cl.dir}/coord/1", "w"))
    if is_confirmed:
        confirm_when_asked(cl, range(cl.n))


def judge(shows):
    try:
        code = int(shows())
    except Exception:
        traceback.print_exc()
        code = 2
    sys.exit(code)
