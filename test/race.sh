#!/usr/bin/env bash
# Runs `go test ARGS...` under the race detector, together with every tideline
# process that the tests start: nodes, commands and the bench's workers.
set -euo pipefail
cd "$(dirname "$0")/.."

work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

export CGO_ENABLED=1 TIDELINE_TEST_BINARY="$work/tideline"
go build -race -o "$TIDELINE_TEST_BINARY" ./cmd/tideline

# Tests end nodes with SIGKILL and delete their logs, so neither an exit code nor a
# log can be relied on to tell of a race. Each process writes its reports to a file here.
export GORACE="log_path=$work/race atexit_sleep_ms=0"
status=0
go test -race -count=1 "$@" || status=$?

shopt -s nullglob
reports=("$work"/race.*)
if ((${#reports[@]})); then
  cat "${reports[@]}"
  echo "FAIL: ${#reports[@]} processes reported a data race" >&2
  exit 1
fi
exit "$status"
