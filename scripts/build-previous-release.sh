#!/usr/bin/env bash
# Builds the previous release from this repository's history, for the test of a rolling upgrade.
# Usage: scripts/build-previous-release.sh OUTPUT_FILE
set -euo pipefail
readonly PREVIOUS_COMMIT=93efd433
output_file=$(realpath --canonicalize-missing "${1:?usage: scripts/build-previous-release.sh OUTPUT_FILE}")
source_directory=$(mktemp -d)
trap 'rm -rf "$source_directory"' EXIT
git -C "$(dirname "$0")/.." archive "$PREVIOUS_COMMIT" | tar -C "$source_directory" -x
go build -C "$source_directory" -trimpath -o "$output_file" ./cmd/cervane
