#!/usr/bin/env bash
# Mutation testing for durability: takes out each sync in turn, and shows that a crash test then fails.
#
# Nothing is edited or built again. The simulated disk ignores the sync that is called from the
# FILE:LINE in ABREAST_SKIP_SYNC (crates/vfs/src/sim/mod.rs). Exits 1 if no test misses some sync,
# unless the line before it says why none can, in a comment that starts "Not crash-tested:".
set -euo pipefail
cd "$(dirname "$0")/.."
unset ABREAST_SKIP_SYNC

# Every test on the simulated disk has "crash" in its name or in its module's.
run_tests() {
    cargo test --release --locked --quiet --workspace --lib --test crash --test log --test engine -- crash 2>&1
}

if ! output=$(run_tests); then
    echo "$output"
    echo "The tests fail with every sync in place." >&2
    exit 1
fi

status=0
sites=$(git grep -nE '\.(sync\(\)|sync_dir\()' -- 'crates/*/src/*.rs' \
    ':!crates/vfs/src/sim' ':!crates/sim' | cut -d: -f1,2)
for site in $sites; do
    line_before=$(sed -n "$((${site#*:} - 1))p" "${site%:*}")
    if grep -qE 'fn sync(_dir)?\(' <<<"$line_before"; then
        # A wrapper only passes its callers' syncs on, and those are tried one by one.
        continue
    elif excuse=$(grep -o 'Not crash-tested:.*' <<<"$line_before"); then
        echo "exempt    $site  $excuse"
    elif output=$(ABREAST_SKIP_SYNC=$site run_tests); then
        echo "SURVIVED  $site"
        status=1
    elif failed=$(grep -m1 -oP '^---- \K\S+' <<<"$output"); then
        echo "caught    $site  by $failed"
    else
        echo "$output"
        exit 1
    fi
done
exit $status
