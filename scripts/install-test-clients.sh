#!/usr/bin/env bash
# Installs the Redis clients that the tests run, under target/test-clients, unless they are there.
set -euo pipefail
cd "$(dirname "$0")/.."

pins=$PWD/crates/abreast/tests/clients
into=target/test-clients
# Several tests may call this at once.
mkdir -p $into
exec 9>$into/lock
flock 9

# Debian 12 has Sidekiq 6.4.1.
command -v sidekiq >/dev/null || scripts/install-packages.sh ruby-sidekiq 9>&-

wanted=$(cat "$pins/requirements.txt" "$pins/package.json")
[ "$(cat $into/installed 2>/dev/null)" != "$wanted" ] || exit 0

# A Python or a Node that came from elsewhere will do, and Debian's might clash with it.
python3 -c 'import ensurepip' 2>/dev/null || scripts/install-packages.sh python3-venv 9>&-
command -v npm >/dev/null || scripts/install-packages.sh nodejs npm 9>&-

echo "Installing the client libraries"
cd $into
python3 -m venv venv
venv/bin/pip install --quiet --disable-pip-version-check --requirement "$pins/requirements.txt"
cp "$pins/package.json" .
npm install --loglevel=error --no-package-lock --no-audit --no-fund --ignore-scripts
echo "$wanted" >installed
