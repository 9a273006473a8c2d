#!/usr/bin/env bash
# Builds the last release from the repository's history, for the tests of upgrades, and prints the program's path.
# If RELEASED_ABREAST names that program, nothing is built.
set -euo pipefail
cd "$(dirname "$0")/.."

commit=9608effa92876811f44ee8074cc96b6f0671bb0d
folder=$PWD/target/released
program=${RELEASED_ABREAST:-$folder/abreast-${commit:0:8}}

mkdir -p "$folder"
exec {lock}>"$folder/lock"
flock "$lock"
if [ -z "${RELEASED_ABREAST:-}" ] && [ ! -x "$program" ]; then
    if ! git cat-file -e "$commit^{commit}" 2>/dev/null; then
        echo "The tests of upgrades need the last release, commit $commit, and this copy of the repository lacks it." >&2
        echo "Run \`git fetch --unshallow\`, or set RELEASED_ABREAST to that release's program." >&2
        exit 1
    fi
    mkdir -p "$folder/source"
    git archive "$commit" | tar -x -C "$folder/source"
    # The profile skips link-time optimization, and is still quick enough for timed tests.
    (cd "$folder/source" && CARGO_INCREMENTAL=0 cargo build --quiet --locked --profile quick --package abreast --target-dir target)
    mv "$folder/source/target/quick/abreast" "$program"
    rm -rf "$folder/source"
fi
echo "$program"
