#!/usr/bin/env bash
# Builds the release archives and their checksums.
# Usage: scripts/release.sh VERSION [OS/ARCH]...
set -euo pipefail
cd "$(dirname "$0")/.."

readonly version=${1:?usage: scripts/release.sh VERSION [OS/ARCH]...}
shift
platforms=("$@")
[ ${#platforms[@]} -gt 0 ] || platforms=(linux/amd64 linux/arm64 darwin/amd64 darwin/arm64)
readonly output_directory=${CERVANE_DIST_DIRECTORY:-dist}

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory" "$staging_directory/completions"
for shell in bash zsh fish; do
  go run ./cmd/cervane completion "$shell" >"$staging_directory/completions/cervane.$shell"
done

archives=()
for platform in "${platforms[@]}"; do
  name=cervane-$version-${platform/\//-}
  CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath \
    -ldflags "-s -w -X github.com/cervane/cervane/internal/base/version.release=$version" \
    -o "$staging_directory/$name/cervane" ./cmd/cervane
  cp -R ./*.md docs deploy "$staging_directory/completions" "$staging_directory/$name"
  tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
  archives+=("$name.tar.gz")
done
cd "$output_directory"
sha256sum "${archives[@]}" | tee "cervane-$version.sha256"
