#!/usr/bin/env bash
# Measures a cluster whose data is several times its memory, in about two minutes. It fills a new
# cluster that has plenty of memory, restarts it with little, and runs `abreast bench load ARGS…`
# (by default, flat out for 20 s). The page cache takes the files if it has room.
#
#   PRELOAD       writes before the restart; default 25 million, which leaves 2.3 GB on each node
#   MEMORY        each node's after the restart; default 1GiB. PRELOAD_MEMORY is that before it; default 4GiB
#   TOTAL_MEMORY  a limit for all nodes and their page cache after the restart, such as 8G. It needs
#                 root, for a cgroup. By default there is none.
#   KVROCKS       runs this server in place of Abreast: see bench-kvrocks.sh
#   NODE_OPTIONS, BACKUPS, PORT, TMPDIR, ABREAST   as for bench-local.sh
set -euo pipefail
source "$(dirname "$0")/bench-common.sh"
(($# > 0)) || set -- --ceiling --warmup 10 --seconds 20

# Makes the cgroup for the next start, and drops the files from the page cache so that it pays for them.
limit_memory() {
  local limit=memory.max
  cgroup=/sys/fs/cgroup/abreast-bench.$$
  if [[ -d /sys/fs/cgroup/memory ]]; then
    cgroup=/sys/fs/cgroup/memory/abreast-bench.$$ limit=memory.limit_in_bytes
  fi
  mkdir "$cgroup"
  trap 'clean_up; rmdir "$cgroup"' EXIT
  echo "$1" >"$cgroup/$limit"
  find "$dir/data" -type f -exec dd if={} iflag=nocache count=0 status=none \;
}

# Starts the nodes with memory $1. A second argument says that this is for the preload.
start_nodes() {
  if [[ -z ${KVROCKS:-} ]]; then
    start_cluster --memory "$1"
  else
    # It syncs each transaction by itself, so a durable preload would take hours.
    start_kvrocks "$1" "$([[ -n ${2:-} ]] && echo no || echo yes)"
  fi
}

verify() {
  [[ -n ${KVROCKS:-} ]] || "$abreast" verify "127.0.0.1:$port" || status=1
}

# The CPU seconds of each kind of thread in a process, the largest first.
print_threads() {
  sed -E 's/^[0-9]+ \(([a-z]*).*\) /\1 /' "/proc/$1"/task/*/stat 2>/dev/null |
    awk -v ticks="$(getconf CLK_TCK)" '{ cpu[$1] += ($13 + $14) / ticks }
      END { for (name in cpu) if (cpu[name] >= 0.5) printf "%s %.1f\n", name, cpu[name] }' |
    sort -rnk2 | paste -sd ' ' || true
}

start_nodes "${PRELOAD_MEMORY:-4GiB}" preload
# The load remembers what it wrote, so it has to wait through the restart.
pause="touch '$dir/preloaded'; while [ -e '$dir/preloaded' ]; do sleep 0.1; done"
(
  run_load --preload "${PRELOAD:-25000000}" --after-preload "$pause" "$@"
  exit "$status"
) &
load=$!
servers+=("$load")
until [[ -e $dir/preloaded ]]; do
  kill -0 "$load" 2>/dev/null || exit 1
  sleep 0.1
done
# It takes a checkpoint, so that the start has no log to replay into memory.
verify >/dev/null
kill "$cluster"
wait "$cluster" || true
[[ -z ${TOTAL_MEMORY:-} ]] || limit_memory "$TOTAL_MEMORY"
start_nodes "${MEMORY:-1GiB}"
rm "$dir/preloaded"
# Each second, the bytes that each node has read from the disk.
while kill -0 "$load" 2>/dev/null; do
  sleep 1
  for pid in $(pgrep -P "$cluster"); do awk '/^read_bytes/ { printf "%s ", $2 }' "/proc/$pid/io" || true; done
  echo "$EPOCHREALTIME"
done >"$dir/reads"
wait "$load" || status=$?

nodes=$(pgrep -P "$cluster")
tail -20 "$dir/reads" | head -17 | sed -n '1p;$p' | awk 'NR == 1 { split($0, first) } NR == 2 {
  printf "pages a second that each node read from the disk, near the end:"
  for (i = 1; i < NF; i++) printf " %.0f", ($i - first[i]) / 4096 / ($NF - first[NF]); print "" }'
for pid in $nodes; do echo "CPU s by thread: $(print_threads "$pid")"; done
verify
# shellcheck disable=SC2086 # One argument for each process.
finish $nodes
