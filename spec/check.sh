#!/usr/bin/env bash
# Model-checks each case in the files *cases.txt, or those whose name contains the argument.
# Needs spin and gcc.
set -euo pipefail
spec_directory=$(cd "$(dirname "$0")" && pwd)
output_directory=$(mktemp -d)
trap 'rm -rf "$output_directory"' EXIT

# check_case NAME EXPECTED PARAMETER... runs one exhaustive search. EXPECTED is
# "pass" or the name of the assertion that must fail.
check_case() {
  local name=$1 expected=$2 optimization=-O0 model=swap.pml actual state_count
  shift 2
  mkdir "$output_directory/$name"
  cd "$output_directory/$name"
  cp "$spec_directory"/*.pml .
  [[ $name =~ ^(fence|archive|lease|outcome|cash)- ]] && model=${name%%-*}.pml
  # A failing search ends early, so its time is that of the compiler.
  [ "$expected" = pass ] && optimization=-O1
  spin "${@/#/-D}" -a "$model" >report.txt
  gcc "$optimization" -w -DSAFETY -DNOREDUCE -DNOFAIR -DMEMLIM=4096 -o pan pan.c
  ./pan -n -w23 >>report.txt || true

  actual=$(sed -n 's/^pan:1: assertion violated \([a-z_]*\).*/\1/p' report.txt)
  if grep -q 'errors: 0$' report.txt && ! grep -q -i 'not completed\|too small' report.txt; then
    actual=pass
  fi
  state_count=$(awk '/states, stored/ { print $1 }' report.txt)
  if [ "$actual" = "$expected" ]; then
    printf 'ok    %-32s %-18s %9s states\n' "$name" "$actual" "$state_count"
    return
  fi
  printf 'FAIL  %s: result=%s, expected %s\n' "$name" "${actual:-error}" "$expected"
  cat report.txt
  [ -f "$model.trail" ] && ./pan -r
  return 1
}

export -f check_case
export spec_directory output_directory
awk -v filter="${1:-}" '/^[a-z]/ && index($1, filter)' "$spec_directory"/*cases.txt |
  xargs -L 1 -P "${JOB_COUNT:-$(nproc)}" bash -e -c 'check_case "$@"' check_case
