#!/usr/bin/env bash
# usage: run.sh PATTERN [FLAG...]
# Runs the scripts of the open bugs whose names match. The flags are go test's. It works in
# a copy of the checkout, since other checks would trip over what npm installs.
set -euo pipefail
cd "$(dirname "$0")/../.."

pattern=$1
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/new" "$work/old" "$work/released"
git ls-files -z --cached --others --exclude-standard | tar -c --null --ignore-failed-read -T - | tar -x -C "$work/new"
git archive b18acb5 | tar -x -C "$work/old"
git archive a2e46cfa | tar -x -C "$work/released"

export TIDELINE_TEST_BINARY=$work/tideline OLD=$work/b18acb5 OLD_BINARY=$work/b18acb5 RELEASED=$work/a2e46cfa SKIP_BUILD=1
go build -o "$TIDELINE_TEST_BINARY" ./cmd/tideline
go build -C "$work/old" -trimpath -o "$OLD" ./cmd/tideline
go build -C "$work/released" -trimpath -o "$RELEASED" ./cmd/tideline
cd "$work/new"
npm ci --prefer-offline --no-audit >/dev/null
go test -tags tools -count=1 -timeout 60m -run "TestOpenBugs/($pattern)" "$@" ./test/open
