#!/usr/bin/env python3
# case: B722 mended
"""Behind etcd's namespace proxy, a node saw no other user's key, and so compacted the history of them all.

One backup of two is down, so each commit raises the watermark. After 3,000 of those, another application reads its key
as of an earlier revision, as a watcher does when it reconnects. `control` gives the nodes etcd's own address.
"""

import json
import subprocess

from deploy_rig import Site, main, need, wait_for


def etcdctl(*words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["etcdctl", *words], capture_output=True, text=True)


def revision() -> int:
    return int(json.loads(etcdctl("get", "none", "-w", "json").stdout)["header"]["revision"])


def scene(program: str, is_control: bool) -> tuple[object, str]:
    site = Site(program, "abc", start=False)
    etcdctl("put", "/other/setting", "old")
    then = revision()
    etcdctl("put", "/other/setting", "new")
    options = ["--endpoints=127.0.0.1:2379", "--namespace=albums/", "--listen-addr=127.0.0.1:23790"]
    site.spawn("proxy", "etcd", "grpc-proxy", "start", *options, f"--data-dir={site.dir}/proxy")
    need(wait_for(lambda: etcdctl("--endpoints=127.0.0.1:23790", "get", "x").returncode == 0), "no proxy")
    for name in site.names:
        site.configure(name, coordinator=f"etcd://127.0.0.1:{2379 if is_control else 23790}/albums")
    need(site.run("init")[0] == 0, "init failed")
    for name in site.names:
        site.start(name)
    site.wait_ready()
    site.stop("c")
    client = site.client("a")
    while revision() < then + 3000:
        need(all(isinstance(client("INCR", "likes"), int) for _ in range(500)), "a write was refused")
    read = etcdctl("get", "/other/setting", f"--rev={then}", "--print-value-only")
    need(read.returncode == 0 or "compacted" in read.stderr, read.stderr)
    return read.stdout.strip() != "old", f"the other application's read gave: {(read.stdout + read.stderr).strip()}"


main(scene)
