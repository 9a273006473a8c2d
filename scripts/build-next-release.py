#!/usr/bin/env python3
"""Builds a stand-in for the next release, for the test of rolling upgrades, and prints its path.

It is this source with one more format level, and with a field added to each message that may grow.
"""

import fcntl
import os
import re
import subprocess
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
TREE = ROOT / "target/next-release"
SOURCES = ["Cargo.toml", "Cargo.lock", ".cargo/*", "crates/**/*"]
# On a struct, serde's `tag` writes one more field.
GROWING_STRUCTS = {
    "crates/replication/src/config.rs": "Config",
    "crates/replication/src/status.rs": "Report",
    "crates/cluster/src/peers/notes.rs": "Gossip",
}


def edited(name: str, source: bytes) -> bytes:
    if name == "crates/replication/src/level.rs":
        pattern, replacement = r"(newest: FormatLevel\(\d+)", r"\1 + 1"
    elif name in GROWING_STRUCTS:
        pattern = rf"(?m)^(pub\S* struct {GROWING_STRUCTS[name]} )"
        replacement = r'#[serde(tag = "added_later")] \1'
    else:
        return source
    text, count = re.subn(pattern, replacement, source.decode())
    if count != 1:
        raise SystemExit(f"{name} should match {pattern} once, and does {count} times")
    return text.encode()


def build() -> None:
    files = {str(file.relative_to(ROOT)) for glob in SOURCES for file in ROOT.glob(glob) if file.is_file()}
    if missing := GROWING_STRUCTS.keys() - files:
        raise SystemExit(f"no such files: {missing}")
    for stale in TREE.glob("crates/**/*"):
        if stale.is_file() and str(stale.relative_to(TREE)) not in files:
            stale.unlink()
    for name in files:
        copy, content = TREE / name, edited(name, (ROOT / name).read_bytes())
        # Cargo builds a file again if its time changes.
        if not copy.exists() or copy.read_bytes() != content:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(content)
    # A test's own package variables would make Cargo run some build scripts again.
    inherited = ("CARGO_PKG_", "CARGO_MANIFEST_", "OUT_DIR")
    environment = {name: value for name, value in os.environ.items() if not name.startswith(inherited)}
    cargo = "cargo build --quiet --locked --profile quick --package abreast --target-dir target"
    subprocess.run(cargo.split(), cwd=TREE, env=environment | {"CARGO_INCREMENTAL": "0"}, check=True)


def main() -> None:
    TREE.mkdir(parents=True, exist_ok=True)
    with (TREE / "lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        build()
    print(TREE / "target/quick/abreast")


if __name__ == "__main__":
    main()
