#!/usr/bin/env bash
# usage: slow.sh PATTERN [PACKAGE...]
# Runs the tests in files with the build tag slow, or those of them in the packages whose names match.
# Packages take turns, so that their clusters don't starve each other.
set -euo pipefail
cd "$(dirname "$0")/.."

pattern=${1:-.}
shift
dirs=$(go list -tags slow -f '{{.Dir}}' "${@:-./...}")

status=0
for dir in ${dirs//"$PWD"/.}; do
  names=$({ grep -slE '^//go:build .*\bslow\b' "$dir"/*_test.go || true; } | xargs -r sed -nE 's/^func (Test\w+)\(t \*testing\.T\).*/\1/p' |
    { grep -E "$pattern" || true; } | paste -sd'|')
  [[ -z $names ]] || go test -tags slow -count=1 -timeout 40m -run "^($names)\$" "$dir" || status=1
done
exit "$status"
