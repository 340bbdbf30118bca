#!/usr/bin/env bash
# Builds the previous release, or another commit, from this repository's history, for the tests of upgrades.
# Usage: scripts/build-previous-release.sh OUTPUT_FILE [COMMIT]
set -euo pipefail
readonly COMMIT=${2:-9c80b0ab}
output_file=$(realpath --canonicalize-missing "${1:?usage: scripts/build-previous-release.sh OUTPUT_FILE [COMMIT]}")
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
git -C "$(dirname "$0")/.." archive "$COMMIT" | tar -C "$source_directory" -x
go build -C "$source_directory" -trimpath -o "$output_file" ./cmd/cervane
