# case: B432 mended
"""With the manual's settings, redis-rs never finds the primary while the first node in its list is frozen.

The program is the one in docs/use/clients.md, which sets no timeout, and the blocking `SentinelClient` offers none for
its Sentinels. The first node of its list is only a backup, and is frozen. The primary and the other backup are healthy,
and either would name the primary. `get_connection` neither returns nor fails.

usage: script ABREAST [control]      `control` kills that backup instead of freezing it.
It needs cargo, with the workspace's `redis` crate already downloaded.
"""

import signal
import subprocess
import sys
import traceback
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster import Cluster
from paths import ROOT

BASE, SENTINEL, PATIENCE = 24700, 24720, 25
MANIFEST = """
[package]
name = "client"
edition = "2021"
[workspace]
[dependencies]
redis = { version = "0.32", default-features = false, features = ["sentinel"] }
"""
PROGRAM = """
fn main() -> redis::RedisResult<()> {
    SNIPPET
    redis::cmd("SET").arg("album").arg(7).exec(&mut primary)
}
"""


class WithSentinels(Cluster):
    def start(self, i: int) -> None:
        self.extra = ["--sentinel-listen", f"127.0.0.1:{SENTINEL + i}"]
        super().start(i)


def build_client(folder: Path) -> Path:
    snippet = (ROOT / "docs/use/clients.md").read_text().split("```rust")[1].split("```")[0]
    for i in range(3):
        snippet = snippet.replace(f":{7200 + i}", f":{SENTINEL + i}")
    (folder / "src").mkdir()
    (folder / "src/main.rs").write_text(PROGRAM.replace("SNIPPET", snippet))
    (folder / "Cargo.toml").write_text(MANIFEST)
    (folder / "Cargo.lock").write_text((ROOT / "Cargo.lock").read_text())
    subprocess.run(["cargo", "build", "--offline", "--quiet", "--target-dir", "target"], cwd=folder, check=True)
    return folder / "target/debug/client"


def main(folder: Path) -> int:
    client = build_client(folder)
    cluster = WithSentinels(sys.argv[1], BASE)
    assert cluster.cli("switchover", cluster.ready(), "--to", "n1")[0] == 0
    assert cluster.ready() == 1
    subprocess.run([client], check=True, timeout=PATIENCE)
    cluster.p[0].send_signal(signal.SIGKILL if "control" in sys.argv[2:] else signal.SIGSTOP)
    try:
        subprocess.run([client], check=True, timeout=PATIENCE)
    except subprocess.TimeoutExpired:
        assert cluster.conn(1)("SET", "album", 8) == "OK"
        print(f"the client was still waiting after {PATIENCE} s, though the primary takes writes")
        return 1
    print("the client found the primary, and wrote")
    return 0


if __name__ == "__main__":
    try:
        with TemporaryDirectory() as scratch:
            sys.exit(main(Path(scratch)))
    except Exception:
        traceback.print_exc()
        sys.exit(2)
