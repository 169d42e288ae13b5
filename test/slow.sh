#!/usr/bin/env bash
# usage: slow.sh PATTERN [PACKAGE...]
# Runs the tests in files with the build tag slow, or those of them in the packages whose names match.
# The packages of the simulator and the models run together. The others take turns, so that
# their clusters don't starve each other.
set -euo pipefail
cd "$(dirname "$0")/.."

pattern=${1:-.}
shift
dirs=$(go list -tags slow -f '{{.Dir}}' "${@:-./...}")

# slow_tests DIR... prints the names of the wanted tests, separated by bars.
slow_tests() {
  for dir; do grep -slE '^//go:build .*\bslow\b' "$dir"/*_test.go || true; done |
    xargs -r sed -nE 's/^func (Test\w+)\(t \*testing\.T\).*/\1/p' | { grep -E "$pattern" || true; } | paste -sd'|'
}

status=0
run() { go test -tags slow -count=1 -timeout 40m -skip "${SKIP:-}" -run "^($(slow_tests "$@"))\$" "$@" || status=1; }

simulated=()
for dir in ${dirs//"$PWD"/.}; do
  [[ -n $(slow_tests "$dir") ]] || continue
  case $dir/ in
  ./lab/sim/* | ./lab/model/*) simulated+=("$dir") ;;
  *) run "$dir" ;;
  esac
done
((${#simulated[@]} == 0)) || run "${simulated[@]}"
exit "$status"
