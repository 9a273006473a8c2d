#!/usr/bin/env python3
# case: B237 mended
"""ioredis with `role: "slave"` and no `reconnectOnError` never leaves a backup that has gone stale, though two others are well.
Should: it moves on, as redis-py does since B127.
usage: SCRIPT ABREAST [ioredis5]   (exit 1: the bug shows). The backup's own settings are read from the page."""

from links import *
from paths import ROOT

CLIENT = """
const [mode, ...ports] = process.argv.slice(1), sentinels = ports.map((port) => ({ host: "127.0.0.1", port: +port }));
const isOld = mode.includes("ioredis5");
const primary = new (require(isOld ? "ioredis5" : "ioredis6"))({ name: "abreast", sentinels, failoverDetector: !isOld, socketTimeout: isOld ? 3000 : 5000,
  sentinelCommandTimeout: 1000, autoResendUnfulfilledCommands: false, commandTimeout: 5000,
}).on("error", () => {});
BACKUP
backup.on("error", () => {});
backup.info("server").then((text) => console.log(text.match(/name:n(\\d)/)[1]));
require("readline").createInterface({ input: process.stdin }).on("line", () => backup.get("k").then(() => "served", (error) => error.message).then(console.log));
"""
page = open(f"{ROOT}/docs/use/clients.md").read().partition("### ioredis")[2]
advised = (line for line in page.splitlines() if line.startswith("const backup ="))
CLIENT = CLIENT.replace("BACKUP", next(advised, 'const backup = primary.duplicate({ role: "slave" });'))
os.environ.setdefault("NODE_PATH", f"{ROOT}/target/test-clients/node_modules")
cl = Linked(sys.argv[1], n=4)
if cl.ready() is None:
    sys.exit(2)
node = subprocess.Popen(["node", "-e", CLIENT, "+" + "+".join(sys.argv[2:]), *(str(BASE + i) for i in range(4))], stdin=-1, stdout=-1, text=True)
atexit.register(node.kill)
if not (used := node.stdout.readline().strip()).isdigit():
    sys.exit(2)
cut.add(int(used))
time.sleep(3)
for attempt in range(75):
    print(file=node.stdin, flush=True)
    if (answer := node.stdout.readline().strip()) == "served":
        sys.exit(print(f"a read was answered after {attempt} refusals"))
    time.sleep(0.2)
well = [i for i in range(4) if not isinstance(cl.conn(i)("GET", "k"), Err)]
print(f"75 reads in 15 s were all refused, while nodes {well} served: {answer}")
sys.exit(1 if len(well) == 3 else 2)
