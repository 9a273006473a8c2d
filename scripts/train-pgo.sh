#!/usr/bin/env bash
# Runs mixed traffic through a new cluster, for build-pgo.sh. Code that the traffic leaves out is
# optimized for size, so it has every family of commands, and not only the photo workload.
set -euo pipefail
BACKUPS=1
source "$(dirname "$0")/bench-common.sh"

# The nodes are small, so that they evict, miss and compact. With more threads they would only
# wait for each other's counters.
NODE_OPTIONS='' start_cluster --memory 192MiB --threads 2

load() {
  "$abreast" bench load "127.0.0.1:$port" --backups "$backups" --ceiling --warmup 0 "$@" | grep '^a second'
}
load --seconds 20 --in-flight 2048
load --seconds 8 --in-flight 200 --connections 300 --pipeline 1
load --seconds 8 --in-flight 2048 --workload zipf --session-share 0.2 --huge-share 0.0001 --heat-moves-ms 1000
"$abreast" bench commands "127.0.0.1:$port" --size 20000 --millis 40 >/dev/null

simple() {
  redis-benchmark -p "$port" -q -r 100000 "$@" >/dev/null
}
simple -n 20000 -t set,get,incr,lpush,rpop,sadd,hset,zadd
simple -n 100000 -P 16 -t set,get,incr,lpush,rpop,sadd,hset,spop,zadd,zpopmin,lrange_100,mset
simple -n 200000 -P 16 SET cached:__rand_int__ value EX 5
simple -n 50000 -P 16 EVAL "return redis.call('INCR', KEYS[1])" 1 counted:__rand_int__
for n in {1..20000}; do
  printf 'WATCH w%d\r\nGET w%d\r\nMULTI\r\nINCR w%d\r\nINCR all\r\nEXEC\r\n' "$n" "$n" "$n"
done | redis-cli -p "$port" --pipe >/dev/null
"$abreast" verify "127.0.0.1:$port" | tail -1
