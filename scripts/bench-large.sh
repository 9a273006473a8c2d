#!/usr/bin/env bash
# Loads two billion objects into a primary and one backup, and runs `abreast bench load ARGS…` on them
# (by default, 400,000 writes a second for two minutes). Then it kills both nodes, times how soon they
# serve again, and verifies them. It prints each node's memory and disk once a minute.
# The processes' costs at the end are those since that start.
#
#   MEMBERS  the likes, pictures and comments to load. Each is 1.5 objects, and takes about 30 bytes
#            of each node's disk; default 1,350 million
#   MEMORY   each node's; default 20GiB
#   NODE_OPTIONS, BACKUPS, PORT, TMPDIR, ABREAST   as for bench-local.sh
set -euo pipefail
BACKUPS=${BACKUPS:-1}
source "$(dirname "$0")/bench-common.sh"
(($# > 0)) || set -- --rate 400000 --warmup 20 --seconds 120

start_cluster --memory "${MEMORY:-20GiB}"
steady=("$root/scripts/steady.py" "$port" $((backups + 1)))
"${steady[@]}" watch 60 &
servers+=($!)
# Each node gets the reads that one node of four has in the main job.
run_load --old-store "${MEMBERS:-1350000000}" --reads-per-write 0.9334 --backup-share 0.5714 "$@"

nodes=$(pgrep -P "$cluster")
# shellcheck disable=SC2086 # One argument for each process.
{ kill -KILL "$cluster" $nodes && wait "$cluster"; } 2>/dev/null || true
for pid in $nodes; do
  while (($(ps -o nlwp= -p "$pid" || echo 0) > 1)); do sleep 0.1; done
done
start_cluster --memory "${MEMORY:-20GiB}"
"${steady[@]}" wait || status=1

"$abreast" verify "127.0.0.1:$port" || status=1
# shellcheck disable=SC2046 # One argument for each process.
finish $(pgrep -P "$cluster")
