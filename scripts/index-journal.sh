#!/usr/bin/env bash
# Rewrites the README.md of each directory below journal/ as a list of its entries' titles.
set -euo pipefail
export LC_ALL=C
cd "$(dirname "$0")/../journal"

for directory in decisions measurements bugs/*/; do
  directory=${directory%/}
  {
    printf '# %s\n\n' "$directory"
    for path in "$directory"/*.md; do
      name=${path##*/}
      [ "$name" != README.md ] || continue
      status=
      if grep -qF "journal/$path" ../README.md; then
        status=' (known issue)'
      fi
      printf -- '- [%s](%s)%s\n' "$(sed -n '1s/^#* *//p' "$path")" "$name" "$status"
    done
  } >"$directory/README.md"
done
