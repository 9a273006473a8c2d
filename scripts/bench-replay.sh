#!/usr/bin/env bash
# Reruns the measurements of docs/design/replay.md, and redraws its plots. All of them take about a quarter
# of an hour, and want 32 idle cores, 32 GB of memory and 40 GB of disk under TMPDIR.
#
#   scripts/bench-replay.sh            everything
#   scripts/bench-replay.sh GROUP…     only these groups; they are listed in replay/measure.py
#   scripts/bench-replay.sh --redraw   only the plots, from the figures in docs/img/replay/
#
# ABREAST names a program that is built already, and REPEATS=N reports the fastest of N runs.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/install-packages.sh python3-matplotlib
# --redraw is off by default, since it measures nothing. Give it after a change to the plots alone,
# which saves the quarter of an hour. No journal entry covers it.
if [[ ${1:-} != --redraw ]]; then
  [[ -n ${ABREAST:-} ]] || make build
  mkdir -p target
  for group in ${*:-$(scripts/replay/measure.py --list)}; do
    scripts/replay/measure.py "$group" | tee "target/replay-$group.csv"
    mv "target/replay-$group.csv" "docs/img/replay/$group.csv"
  done
fi
scripts/replay/plot.py
