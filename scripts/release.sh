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

# The manual, the API's schema and everything that they link to.
readonly documentation=(./*.md docs deploy journal proto/cervane/v1/*.proto client examples sdk spec
  evm/contracts/{install-tools.sh,package.json,package-lock.json,Vault.sol}
  internal/README.md internal/lab/{sim,replay,cases/scenario}/README.md internal/replication/storage/README.md bench/postgres/README.md bench/machines bench/reservation test/blackbox/README.md test/compatibility)

# check_links DIRECTORY fails if a Markdown file in DIRECTORY has a relative link to a missing path.
check_links() {
  local file target status=0
  while IFS=: read -r file target; do
    if [ ! -e "$(dirname "$file")/${target#](}" ]; then
      echo "${file#"$1"/} links to ${target#](}, which the archive lacks" >&2
      status=1
    fi
  done < <(grep -rHoE --include='*.md' '\]\([^)#:]+[)#]' "$1" | sed 's/.$//')
  return $status
}

# build_command OS/ARCH MODULE_DIRECTORY NAME OUTPUT_DIRECTORY takes an absolute OUTPUT_DIRECTORY.
build_command() {
  CGO_ENABLED=0 GOOS=${1%/*} GOARCH=${1#*/} go build -C "$2" -trimpath \
    -ldflags "-s -w -X github.com/cervane/cervane/internal/base/version.release=$version" -o "$4/$3" "./cmd/$3"
}

staging_directory=$(mktemp -d)
trap 'rm -rf "$staging_directory"' EXIT
mkdir -p "$output_directory" "$staging_directory/completions"
for shell in bash zsh fish; do
  go run ./cmd/cervane completion "$shell" >"$staging_directory/completions/cervane.$shell"
done

archives=()
for platform in "${platforms[@]}"; do
  name=cervane-$version-${platform/\//-}
  build_command "$platform" . cervane "$staging_directory/$name"
  build_command "$platform" evm cervane-evm "$staging_directory/$name"
  # cervane-evm links go-ethereum, whose licence must accompany it.
  mkdir -p "$staging_directory/$name/licenses/go-ethereum"
  install -m 644 "$(go list -C evm -m -f '{{.Dir}}' github.com/ethereum/go-ethereum)"/COPYING{,.LESSER} "$staging_directory/$name/licenses/go-ethereum"
  cp -R "$staging_directory/completions" "$staging_directory/$name"
  tar -cf - "${documentation[@]}" | tar -C "$staging_directory/$name" -xf -
  check_links "$staging_directory/$name"
  tar -C "$staging_directory" -czf "$output_directory/$name.tar.gz" "$name"
  archives+=("$name.tar.gz")
done
cd "$output_directory"
sha256sum "${archives[@]}" | tee "cervane-$version.sha256"
