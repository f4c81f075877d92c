#!/usr/bin/env bash
# rules.sh TZDATA.ZI: compiles the IANA time zone database, which is in the public domain, into rules.zip.
# An up-to-date Debian has it in /usr/share/zoneinfo/tzdata.zi. Run this before each release.
set -euo pipefail
source=$(realpath "$1") archive=$(realpath "$(dirname "$0")")/rules.zip
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
cd "$work"
zic -b fat -d . "$source" # older compilers get some slim files wrong
sed -n '1s/.* //p' "$source" >version
rm -f Factory "$archive"
find . -type f -exec touch -d 2000-01-01 {} +
find . -type f | sort | zip -q -9 -X -@ "$archive"
