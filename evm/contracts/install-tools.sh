#!/usr/bin/env bash
# Usage: install-tools.sh DIRECTORY. Installs the compiler, the linters and Anvil there, and links Anvil as DIRECTORY/anvil.
# DIRECTORY should be outside every Go module, or start with "_", because some npm packages contain Go files.
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
mkdir -p "$1"
cd "$1"
cp "$source_directory"/{package.json,package-lock.json} .
npm ci --ignore-scripts --no-audit --no-fund --loglevel=error
chmod +x node_modules/@foundry-rs/anvil-*/bin/anvil
ln -sf node_modules/@foundry-rs/anvil-*/bin/anvil anvil
