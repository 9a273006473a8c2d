#!/usr/bin/env bash
# Runs a cluster at a fixed size, to see whether anything drifts: old albums are deleted as new ones
# come, and sessions expire. It prints each node's memory and disk once a minute, verifies the
# cluster, deletes every key, and times how soon the disk space is back. Any arguments go to
# `abreast bench load`.
#
#   MEMORY     each node's; default 1GiB
#   ALBUMS     default 1,200,000, which would take five to six times 1 GiB in memory
#   CHURN      writes for each album that is replaced; default 50. The data turns over once in
#              ALBUMS × CHURN writes, and its size is in proportion to that
#   PRELOAD    writes before the measurement; default: one turnover, after which the size is steady
#   RATE       writes a second; default 180,000
#   DURATION   seconds; default 3,600
#   EVERY      seconds between the lines about the nodes; default 60
#   NODE_OPTIONS, BACKUPS, PORT, TMPDIR, ABREAST   as for bench-local.sh
set -euo pipefail
source "$(dirname "$0")/bench-common.sh"
albums=${ALBUMS:-1200000} churn=${CHURN:-50}

start_cluster --memory "${MEMORY:-1GiB}"
steady=("$root/scripts/steady.py" "$port" $((backups + 1)))
"${steady[@]}" watch "${EVERY:-60}" &
servers+=($!)

run_load --albums "$albums" --churn "$churn" --session-share 0.1 --preload "${PRELOAD:-$((albums * churn))}" \
  --rate "${RATE:-180000}" --seconds "${DURATION:-3600}" "$@"
"$abreast" verify "127.0.0.1:$port" || status=1
"${steady[@]}" empty || status=1
# shellcheck disable=SC2046 # One argument for each process.
finish $(pgrep -P "$cluster")
