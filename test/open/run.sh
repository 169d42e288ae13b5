#!/usr/bin/env bash
# usage: run.sh PATTERN [FLAG...]
# Runs the scripts of the open bugs and stated limits whose names match. The flags are go test's.
# It works in a copy of the checkout, since other checks would trip over what npm installs.
set -euo pipefail
cd "$(dirname "$0")/../.."

pattern=$1
shift
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
mkdir "$work/new"
git ls-files -z --cached --others --exclude-standard | tar -c --null --ignore-failed-read -T - | tar -x -C "$work/new"

export TIDELINE_TEST_BINARY=$work/tideline SKIP_BUILD=1
go build -o "$TIDELINE_TEST_BINARY" ./cmd/tideline
cd "$work/new"
npm ci --prefer-offline --no-audit >/dev/null
go test -tags tools -count=1 -timeout 60m -run "Test/($pattern)" "$@" ./test/open
