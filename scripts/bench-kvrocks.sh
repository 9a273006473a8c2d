#!/usr/bin/env bash
# As bench-beyond-memory.sh, with its options and variables, but against Kvrocks at Abreast's
# durability: a primary and replicas that sync their logs, with `WAIT 1` after writes. Half of MEMORY
# is its block cache. Its replicas show parts of transactions, which the load counts as wrong answers.
#
#   KVROCKS          the server; default: 2.14 from conda-forge, which micromamba installs under target/
#   KVROCKS_OPTIONS  for every server, such as "--workers 4"
set -euo pipefail
scripts=$(cd "$(dirname "$0")" && pwd)
(($# > 0)) || set -- --ceiling --warmup 10 --seconds 20

if [[ -z ${KVROCKS:-} ]]; then
  export KVROCKS=$scripts/../target/kvrocks/bin/kvrocks
  if [[ ! -x $KVROCKS ]]; then
    command -v micromamba >/dev/null || { echo "Set KVROCKS to a kvrocks of 2.14 or later, or install micromamba." >&2; exit 2; }
    micromamba create --quiet --yes --prefix "$scripts/../target/kvrocks" --channel conda-forge "kvrocks=2.14" >&2
  fi
fi
"$KVROCKS" --version
exec "$scripts/bench-beyond-memory.sh" --wait replica "$@"
