#!/usr/bin/env bash
# As bench-valkey.sh, with its options and variables, but against Redis 8.
#
#   REDIS  the server; default: 8.8 from conda-forge, which micromamba installs under target/
set -euo pipefail
scripts=$(cd "$(dirname "$0")" && pwd)

if [[ -z ${REDIS:-} ]]; then
  REDIS=$scripts/../target/redis/bin/redis-server
  if [[ ! -x $REDIS ]]; then
    command -v micromamba >/dev/null || { echo "Set REDIS to a redis-server of 7.2 or later, or install micromamba." >&2; exit 2; }
    micromamba create --quiet --yes --prefix "$scripts/../target/redis" --channel conda-forge "redis-server=8.8" >&2
  fi
fi
VALKEY=$REDIS exec "$scripts/bench-valkey.sh" "$@"
