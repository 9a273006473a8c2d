#!/usr/bin/env bash
# Runs `abreast bench commands ARGS…` against a new cluster and against Valkey at the same durability,
# side by side. It takes the variables of bench-local.sh and bench-valkey.sh.
set -euo pipefail
source "$(dirname "$0")/bench-common.sh"

# shellcheck disable=SC2086 # The options are meant to be split.
"$abreast" up --dir "$dir/data/abreast" --port "$port" --backups "$backups" \
  ${NODE_OPTIONS:+-- $NODE_OPTIONS} >"$dir/server.log" 2>&1 &
servers+=($!)
valkey_port=$((port + 16))
start_valkey "$valkey_port"

# Nodes answer before they take writes, so wait until a very short run succeeds.
for _ in $(seq 100); do
  "$abreast" bench commands "127.0.0.1:$port,127.0.0.1:$valkey_port" --only APPEND --shapes small \
    --millis 1 >/dev/null 2>&1 && break
  sleep 0.3
done
"$abreast" bench commands "127.0.0.1:$port,127.0.0.1:$valkey_port" "$@"
"$abreast" verify "127.0.0.1:$port"
