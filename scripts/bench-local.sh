#!/usr/bin/env bash
# Runs `abreast bench load ARGS…` against a new cluster on this machine, verifies the cluster, says
# what each process cost, and cleans up. The load's JSON is the last line.
#
#   NODE_OPTIONS  for every node, such as "--memory 4GiB --threads 6"
#   BACKUPS       default 3
#   PORT          the first node's client port; default: a free one
#   TMPDIR        where the data goes: it should be a real disk
#   ABREAST       the program; default target/release/abreast
set -euo pipefail
source "$(dirname "$0")/bench-common.sh"

start_cluster
run_load "$@"
if ! "$abreast" verify "127.0.0.1:$port"; then
  status=1
fi
# shellcheck disable=SC2046 # One argument for each process.
finish $(pgrep -P "$cluster")
