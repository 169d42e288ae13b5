#!/usr/bin/env bash
# Runs `go test ARGS...` under the race detector, together with every tideline
# process that the tests start: nodes, commands and the bench's workers.
set -euo pipefail
cd "$(dirname "$0")/.."

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

export CGO_ENABLED=1 TIDELINE_TEST_BINARY=${TIDELINE_RACE_BINARY:-$work/tideline}
[[ -e $TIDELINE_TEST_BINARY ]] || go build -race -o "$TIDELINE_TEST_BINARY" ./cmd/tideline

# Tests end nodes with SIGKILL and delete their logs, so neither an exit code nor a
# log can be relied on to tell of a race. Each process writes its reports to a file here.
export GORACE="log_path=$work/race atexit_sleep_ms=0"

# Under the detector, even an idle cluster takes much of a core. With a package and a test for each core,
# as is Go's default, the clusters starve each other, so each lives longer, and a slower machine misses the tests' deadlines.
cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
at_once=$((cores < 4 ? 2 : cores / 2))
status=0
go test -race -count=1 -p "$at_once" -parallel "$at_once" "$@" || status=$?

shopt -s nullglob
reports=("$work"/race.*)
if ((${#reports[@]})); then
  cat "${reports[@]}"
  echo "FAIL: ${#reports[@]} processes reported a data race" >&2
  exit 1
fi
exit "$status"
