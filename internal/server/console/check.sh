#!/usr/bin/env bash
# Type-checks and lints the console's JavaScript. It needs Node.js and npm.
# The tools are installed outside the repository, where "go test ./..." would
# otherwise find the Go files that some npm packages contain.
set -euo pipefail
source_directory=$(cd "$(dirname "$0")" && pwd)
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cp -R "$source_directory"/{static,package.json,package-lock.json,tsconfig.json,eslint.config.js} "$work_directory"
cd "$work_directory"
npm ci --ignore-scripts --no-audit --no-fund --loglevel=error
node_modules/.bin/tsc
node_modules/.bin/eslint --max-warnings 0 static
