#!/usr/bin/env bash
# Builds cargo-nextest into target/tools, unless the PATH has one that is recent enough for .config/nextest.toml.
set -euo pipefail
cd "$(dirname "$0")/.."

cargo nextest show-config version >/dev/null 2>&1 && exit 0
echo "Building cargo-nextest"
# This version builds with the oldest Rust that Abreast supports.
cargo install --quiet --locked --root target/tools cargo-nextest@0.9.100
