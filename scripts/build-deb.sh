#!/usr/bin/env bash
# build-deb.sh PROGRAM FOLDER: packs a built `abreast`, the systemd units and the manual into a .deb in FOLDER.
set -euo pipefail
(($# == 2)) || { echo "usage: build-deb.sh PROGRAM FOLDER" >&2; exit 2; }
mkdir -p "$2"
program=$(realpath -e "$1") folder=$(realpath "$2")
cd "$(dirname "$0")/.."

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
umask 022
tree=$work/debian/tmp
install -D --strip "$program" "$tree/usr/bin/abreast"
install -D -m 644 -t "$tree/lib/systemd/system" deploy/*.{service,timer}
install -D -t "$tree/usr/lib/abreast" deploy/nightly-backup
install -D -m 644 -t "$tree/usr/share/abreast" deploy/*.{toml,env,yml,cfg}
# In the repository's layout, so that the links between the pages hold.
find *.md docs deploy clients/*/README.md -name '*.md' -o -name '*.svg' -o -name '*.png' |
  xargs -I PAGE install -D -m 644 PAGE "$tree/usr/share/doc/abreast/PAGE"
install -m 644 LICENSE "$tree/usr/share/doc/abreast/copyright"
install -D -t "$tree/DEBIAN" deploy/debian/{postinst,prerm}
cp deploy/debian/control "$work/debian"

version=$("$program" --version | awk '{ print $2; exit }')
maintainer=$(sed -n 's/^Maintainer: //p' deploy/debian/control)
cd "$work"
printf 'abreast (%s) unstable; urgency=low\n\n  * See CHANGELOG.md.\n\n -- %s  %s\n' \
  "$version" "$maintainer" "$(date -R)" >debian/changelog
dpkg-shlibdeps "$tree/usr/bin/abreast"
dpkg-gencontrol
dpkg-deb --root-owner-group --build "$tree" "$folder"
