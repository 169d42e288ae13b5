#!/usr/bin/env bash
# usage: slow.sh [PATTERN]
# Runs the tests in files with the build tag slow, or those of them whose names match.
# Packages take turns, so that their clusters don't starve each other.
set -euo pipefail
cd "$(dirname "$0")/.."

status=0
for dir in $(grep -rlE '^//go:build .*\bslow\b' --include='*_test.go' . | xargs -r dirname | sort -u); do
  names=$(grep -lE '^//go:build .*\bslow\b' "$dir"/*_test.go | xargs sed -nE 's/^func (Test\w+)\(t \*testing\.T\).*/\1/p' |
    { grep -E "${1:-.}" || true; } | paste -sd'|')
  [[ -z $names ]] || go test -tags slow -count=1 -timeout 40m -run "^($names)\$" "$dir" || status=1
done
exit "$status"
