#!/usr/bin/env bash
# Builds target/pgo/abreast with profile-guided optimization: it builds an instrumented program, runs
# mixed traffic through a cluster of it, and builds again with the profile. journal/decisions/pgo.md has the gains.
#
#   LLVM_PROFDATA  default: rustup's `llvm-tools`, or else Debian's for rustc's version of LLVM
set -euo pipefail
cd "$(dirname "$0")/.."

out=$PWD/target/pgo
host=$(rustc -vV | sed -n 's/^host: //p')
profdata=${LLVM_PROFDATA:-$(rustc --print sysroot)/lib/rustlib/$host/bin/llvm-profdata}
if [[ ! -x $profdata ]]; then
  llvm=$(rustc -vV | sed -n 's/^LLVM version: \([0-9]*\).*/\1/p')
  scripts/install-packages.sh "llvm-$llvm" || { echo "Try: rustup component add llvm-tools" >&2; exit 2; }
  profdata=llvm-profdata-$llvm
fi

# Naming the target keeps the flag away from build scripts and macros.
build() {
  RUSTFLAGS="${RUSTFLAGS:-} $1" cargo build --release --locked -p abreast --target "$host" --target-dir "$out"
}

rm -rf "$out/profiles"
build "-Cprofile-generate=$out/profiles"
ABREAST=$out/$host/release/abreast scripts/train-pgo.sh
"$profdata" merge --output "$out/abreast.profdata" "$out/profiles"
build "-Cprofile-use=$out/abreast.profdata"
cp --remove-destination "$out/$host/release/abreast" "$out/abreast"
echo "Built $out/abreast"
