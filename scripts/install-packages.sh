#!/usr/bin/env bash
# Installs those of the named Debian or Ubuntu packages that are missing.
set -euo pipefail

if ! command -v dpkg-query >/dev/null; then
  echo "This is not Debian or Ubuntu. Make sure that you have the like of: $*" >&2
  exit 0
fi

missing=()
for package in "$@"; do
  if [ "$(dpkg-query --show --showformat='${db:Status-Status}' "$package" 2>/dev/null)" != installed ]; then
    missing+=("$package")
  fi
done
[ ${#missing[@]} -gt 0 ] || exit 0

echo "Installing ${missing[*]}"
as_root=(env DEBIAN_FRONTEND=noninteractive)
[ "$(id -u)" = 0 ] || as_root=(sudo "${as_root[@]}")
# Stages of CI that run at the same time take turns, since apt refuses a second caller.
exec 9<"$0"
flock 9
"${as_root[@]}" apt-get update -qq 9<&-
"${as_root[@]}" apt-get install -y -qq --no-install-recommends "${missing[@]}" 9<&-
