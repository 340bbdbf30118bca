#!/usr/bin/env bash
# Installs cervane and cervane-evm outside the checkout, from a release archive and from the repository's git URL
# (its last commit), and runs the demo of each binary. Without CERVANE_ANVIL, the archive's script installs Anvil with npm.
set -euo pipefail
repository=$(cd "$(dirname "$0")/.." && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# run_demos DIRECTORY runs the binaries in DIRECTORY.
run_demos() {
  local name
  for name in cervane cervane-evm; do
    "$1/$name" --version
    PATH=$1:$PATH "$name" demo
  done
}

readonly version=v0.0.0-check
platform=$(go env GOOS)/$(go env GOARCH)
CERVANE_DIST_DIRECTORY=$work_directory "$repository/scripts/release.sh" "$version" "$platform"
sha256sum --check "cervane-$version.sha256"
tar -xzf "cervane-$version-${platform/\//-}.tar.gz" --strip-components=1
[ "$(./cervane --version)" = "cervane version $version" ]
[ "$(./cervane-evm --version)" = "cervane-evm version $version" ]
if [ -z "${CERVANE_ANVIL:-}" ]; then
  evm/contracts/install-tools.sh "$work_directory/tools"
  export CERVANE_ANVIL=$work_directory/tools/anvil
fi
run_demos "$work_directory"

git clone --quiet "file://$repository" source
GOBIN=$work_directory/bin go install -C source ./cmd/cervane
GOBIN=$work_directory/bin go install -C source/evm ./cmd/cervane-evm
rm -rf source
run_demos "$work_directory/bin"
