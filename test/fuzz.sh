#!/usr/bin/env bash
# Usage: fuzz.sh DURATION [PATTERN]
# Runs each fuzzer in the module whose name matches PATTERN, for DURATION. Go saves an
# input that fails under the package's testdata/fuzz, where `make test` replays it.
set -euo pipefail
cd "$(dirname "$0")/.."
duration=$1 pattern=${2:-.}

# `go test -list` prints a package's names, and then a line "ok PACKAGE".
fuzzers=$(go test -list '^Fuzz' ./... | awk -v pattern="$pattern" '
  /^Fuzz/ && $1 ~ pattern { names[count++] = $1 }
  /^ok/ { for (i = 0; i < count; i++) print $2 ":" names[i]; count = 0 }')
if [[ -z $fuzzers ]]; then
  echo "no fuzzer matches $pattern" >&2
  exit 1
fi

failed=()
for fuzzer in $fuzzers; do
  echo "=== $fuzzer"
  # By default Go spends up to a minute shrinking each new input, which leaves a short run no time to fuzz.
  go test -run '^$' -fuzz "^${fuzzer#*:}\$" -fuzztime "$duration" -fuzzminimizetime 200x "${fuzzer%:*}" || failed+=("$fuzzer")
done
if ((${#failed[@]})); then
  printf 'FAIL: %s\n' "${failed[@]}" >&2
  exit 1
fi
