#!/usr/bin/env bash
# Runs the same load, with the same seed, on Valkey and then on Abreast, and puts the results side
# by side. Arguments go to `abreast bench load`; with none, it searches for the fresh write rate.
# bench-local.sh and bench-valkey.sh list the environment variables.
set -euo pipefail
scripts=$(dirname "$0")
results=$(mktemp -d)
trap 'rm -rf "$results"' EXIT

(($#)) || set -- --search
[[ " $* " == *" --seed"* ]] || set -- "$@" --seed $((RANDOM << 15 | RANDOM))

echo "== Valkey"
"$scripts/bench-valkey.sh" "$@" | tee "$results/valkey" | grep --line-buffered -v '^{'
echo "== Abreast"
"$scripts/bench-local.sh" "$@" | tee "$results/abreast" | grep --line-buffered -v '^{'

python3 - "$results" <<'PYTHON'
import json, pathlib, sys

last_line = lambda name: pathlib.Path(sys.argv[1], name).read_text().splitlines()[-1]
runs = {name: json.loads(last_line(name)) for name in ("valkey", "abreast")}
row = lambda label, cells: print(f"{label:20}" + "".join(f"{str(cell):>12}" for cell in cells))
print()
row("", runs)
for field in "fresh_write_rate", "fresh", "writes_per_second", "reads_per_second":
    if field in runs["abreast"]:
        row(field, (run[field] for run in runs.values()))
for field in "ack_ms", "lag_ms", "read_ms":
    for part in "p50", "p99", "max":
        row(f"{field} {part}", (run[field][part] for run in runs.values()))
print(json.dumps(runs))
PYTHON
