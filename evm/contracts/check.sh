#!/usr/bin/env bash
# Usage: check.sh DIRECTORY [--update], after install-tools.sh DIRECTORY.
# Lints the contracts, and fails unless artifacts.json is their compiled form. --update rewrites that file instead.
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
cd "$1"
cp "$source_directory"/{*.sol,compile.mjs,eslint.config.js,.solhint.json} .
node_modules/.bin/solhint --disc --noPoster --max-warnings 0 ./*.sol
node_modules/.bin/eslint --max-warnings 0 compile.mjs
node compile.mjs >artifacts.json
[ "${2:-}" != --update ] || cp artifacts.json "$source_directory"
cmp artifacts.json "$source_directory/artifacts.json"
