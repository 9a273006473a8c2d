#!/usr/bin/env bash
# Runs units of Valkey 8.0.1's own test suite against a primary on this machine, AND EMPTIES IT.
# Usage: scripts/valkey-suite.sh VALKEY_SOURCE_FOLDER [PORT [UNIT...]]
# Prints the counts for docs/reference/compatibility.md, and then each failure that needs explaining.
set -euo pipefail

source=${1:?the folder of a checkout of Valkey 8.0.1}
port=${2:-7000}
units=(type/string type/incr type/hash type/set type/zset type/list type/stream type/stream-cgroups sort expire scan keyspace multi protocol pubsub tracking scripting functions)
(($# < 3)) || units=("${@:3}")

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cp -r "$source/tests" "$work"
cp "$(dirname "$0")/valkey-suite.tcl" "$work"
cd "$work"
mkdir -p tests/tmp
sed -i '/^# parse arguments/i source valkey-suite.tcl' tests/test_helper.tcl

printf '%-12s %7s %12s %7s\n' unit passed unsupported failed
for unit in "${units[@]}"; do
    log=${unit#*/}.log
    TERM=dumb tclsh tests/test_helper.tcl --host 127.0.0.1 --port "$port" --single "unit/$unit" \
        --ignore-encoding --ignore-digest --durable --timeout "${TIMEOUT:-1200}" >"$log" 2>&1 || true
    # The suite ends by repeating its failures.
    sed -i '/The End/,$d' "$log"
    grep -q ' done\]' "$log" || echo "[err]: $unit did not finish" >>"$log"
    unsupported=$(grep -c '^UNSUPPORTED' "$log" || true)
    printf '%-12s %7d %12d %7d\n' "${unit#*/}" "$(grep -c '^\[ok\]' "$log")" "$unsupported" \
        $(($(grep -c '^\[err\]' "$log") - unsupported))
done
echo
grep -ah '^UNSUPPORTED' ./*.log | sort | uniq -c | sort -rn || true
echo
grep -ah -A1 '^\[err\]' ./*.log | awk '/^\[err\]/ { name = $0; getline; if (!/^UNSUPPORTED/) print name "\n    " substr($0, 1, 300) }'
