#!/usr/bin/env bash
# Builds pagevec-VERSION-HOST.tar.gz and its SHA-256 file under target/dist, and prints the archive's path.
# The binaries need a C library at least as new as that of the build machine.
set -euo pipefail
cd "$(dirname "$0")/.."

target_directory=${CARGO_TARGET_DIR:-target}
scripts/build-production.sh
name=pagevec-$("$target_directory/production/pagevec" --version | cut -d ' ' -f 2)-$(rustc --print host-tuple)

content_directory=$target_directory/dist/$name
rm -rf "$content_directory"
mkdir -p "$content_directory/bin"
cp "$target_directory"/production/{pagevec,pagevec-store,pagevec-bench} "$content_directory/bin"
git archive HEAD LICENSE README.md ARCHITECTURE.md CHANGELOG.md docs journal deploy examples |
    tar --extract --directory "$content_directory"

cd "$target_directory/dist"
tar --create --gzip --file "$name.tar.gz" --owner 0 --group 0 --sort name "$name"
rm -r "$name"
sha256sum "$name.tar.gz" >"$name.tar.gz.sha256"
echo "$PWD/$name.tar.gz"
