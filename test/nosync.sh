#!/bin/sh
# Shows that a power cut in the tests and the bench really drops unsynced writes:
# a build whose log skips fsync must lose acknowledged appends, and the real one
# must not. The change is made in an overlay, so the source tree is untouched.
set -eu
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

source=$PWD/internal/server/storage/append.go
sed 's/h\.output\.SyncData()/error(nil)/' "$source" >"$work/append.go"
if cmp -s "$source" "$work/append.go"; then
	echo "$source no longer syncs where this script expects" >&2
	exit 1
fi
printf '{"Replace": {"%s": "%s"}}' "$source" "$work/append.go" >"$work/overlay.json"
go build -overlay "$work/overlay.json" -o "$work/tideline" ./cmd/tideline

power_cut() { go test -count 1 -run '^TestPowerCutOnAllNodes$' ./test/faults; }

echo "With fsync:"
power_cut
echo "Without fsync:"
if TIDELINE_TEST_BINARY=$work/tideline power_cut >"$work/output" 2>&1; then
	echo "the test passed, so it can't tell" >&2
	exit 1
fi
if ! grep -E 'an acknowledged append (was lost|moved)|records were lost|every copy of these records is gone' "$work/output"; then
	cat "$work/output"
	echo "the test failed, but not by finding a lost append" >&2
	exit 1
fi
echo "The power cut caught the missing fsync."
