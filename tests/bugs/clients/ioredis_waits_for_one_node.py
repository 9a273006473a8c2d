#!/usr/bin/env python3
# case: B230 mended -- silent ioredis6
# case: B230 mended -- twice ioredis6
# case: B232 mended -- loading ioredis5
# case: B232 mended -- loading ioredis6
"""ioredis, with the code of docs/use/clients.md, stays with a node that will not serve it, although there is a primary.

silent:  the backups restart in turn, and the failover detector subscribes again only after a minute. Meanwhile the primary freezes.
         The client misses the news, and its commands time out on that connection for ever (B230).
loading: the primary comes back with an empty disk while the Sentinels still name it. The client's ready check waits until that node
         has its copy (B232).
twice:   the reply to a write never comes, and the client reconnects. It must not send the write again.

usage: SCRIPT ABREAST silent|loading|twice ioredis5|ioredis6   (exit 1: the bug shows). Needs gcc."""

import re

from links import *
from rewind import freeze, judge
from paths import ROOT

mode, package = sys.argv[2:4]
page = open(f"{ROOT}/docs/use/clients.md").read().partition("### ioredis")[2]
setup = re.search(r"(const primary = .*?)const \[position", page, re.S)[1].replace("port: 700", f"port: {BASE} + ")
if package == "ioredis5":
    setup = setup.replace("failoverDetector: true", "failoverDetector: false").replace("socketTimeout: 5000", "socketTimeout: 3000")
CLIENT = """const Redis = require("%s");
%s
primary.on("error", () => {});
require("readline").createInterface({ input: process.stdin }).on("line", async (line) => {
  try { console.log(JSON.stringify(await eval(line))); } catch (error) { console.log("failed:", error.message); }
});""" % (package, setup)


class Nodes(Linked):
    def start(s, i):
        if not s.p:
            os.symlink(s.dir, f"{s.dir}/link")
        s.url = f"file://{s.dir}/{'link/' * (i != 2)}coord"
        super().start(i)


def client():
    node = subprocess.Popen(["node", "-e", CLIENT], stdin=-1, stdout=-1, stderr=subprocess.DEVNULL, text=True)
    atexit.register(node.kill)
    return lambda code: print(code, file=node.stdin, flush=True) or node.stdout.readline().strip()


def until(is_so):
    end = time.time() + 15
    while not is_so():
        assert time.time() < end
        time.sleep(0.05)


def writes_again(ask):
    began = time.time()
    while (reply := ask("primary.set('k', 1)")) != '"OK"' and time.time() < began + 20:
        time.sleep(0.1)
    print(f"{time.time() - began:.1f} s after there was a primary: {reply}, status {ask('primary.status')}")
    return reply == '"OK"'


def silent(cl):
    ask = client()
    assert ask("primary.set('k', 1)") == '"OK"'
    time.sleep(0.5)
    for i in 0, 1:
        cl.kill(i)
        cl.start(i)
        until(lambda: cl.cli("status", 2, "--json")[1].replace(" ", "").count('"in_sync_set":true') == 3)
        assert cl.ready() == 2
    assert ask("primary.set('k', 1)") == '"OK"'
    freeze(cl, 2)
    assert cl.primary() in (0, 1)
    return not writes_again(ask)


def loading(cl):
    # The backups lack the coordinator for a moment, so that the old primary is back before the election.
    os.remove(f"{cl.dir}/link")
    cl.kill(2)
    cut.add(2)  # Stands for a copy that takes long.
    shutil.rmtree(f"{cl.dir}/n2")
    cl.start(2)
    ask = client()
    until(lambda: ask("primary.stream?.remotePort") == str(BASE + 2))
    assert b"loading:1" in cl.conn(2)("INFO")
    os.symlink(cl.dir, f"{cl.dir}/link")
    assert cl.primary() in (0, 1)
    writes = writes_again(ask)
    assert b"loading:1" in cl.conn(2)("INFO")
    return not writes


def twice(cl):
    ask = client()
    assert ask("primary.set('k', 1)") == '"OK"'
    print(ask("primary.stream.pause(), Promise.allSettled([primary.incr('n'), primary.multi().incr('m').exec()])"))
    assert writes_again(ask)
    print("the counters are", counts := cl.conn(cl.primary())("MGET", "n", "m"))
    assert None not in counts
    return counts != [b"1", b"1"]


def shows():
    cl = Nodes(sys.argv[1])
    cl.lead(2)
    return {"silent": silent, "loading": loading, "twice": twice}[mode](cl)


os.environ.setdefault("NODE_PATH", f"{ROOT}/target/test-clients/node_modules")
judge(shows)
