#!/usr/bin/env bash
# Usage: make-fixtures.sh COMMIT KIND:PORT...
# Builds COMMIT, and has it write testdata/COMMIT-KIND.zip for each KIND: stopped, killed, rebuilt,
# backup, archived, recovered, merged or tasks. The nodes listen on 127.0.0.1 from PORT up. Give each fixture ports
# of its own below 10000, where no other test listens. It takes about two minutes. The present fixtures came from:
#
#   make-fixtures.sh 093b2f7d stopped:9540 killed:9550 backup:9560 archived:9570 recovered:9580 tasks:9590
#   make-fixtures.sh 5a5ee95c stopped:9480 killed:9490 backup:9500 archived:9510 recovered:9520 merged:9530
#   make-fixtures.sh a2e46cfa archived:9460 killed:9470
#   make-fixtures.sh b18acb5 stopped:9410 killed:9420 rebuilt:9430 backup:9440
#   make-fixtures.sh ad4b8b0 backup:9450
#
# Add fixtures for each release. Never remake one to get a test to pass: users have such data.
set -euo pipefail
cd "$(dirname "$0")"
here=$PWD commit=$1
shift

tree=$(mktemp -d)
trap 'rm -rf "$tree"' EXIT
git -C ../.. archive "$commit" | tar -x -C "$tree"
mkdir -p "$tree/test/released"
cp -r manifest.go contents.go tasks.go testdata/maker "$tree/test/released"
cd "$tree"
# The client of ad4b8b0 knows no unsure records.
grep -rq IncludeUnsure client || sed -i -E 's/, (Include)?Unsure: [a-zA-Z.]+//' test/released/manifest.go
[[ -d internal/server/archive ]] || rm test/released/{contents.go,maker/archived.go}
[[ -f internal/protocol/shardmap/leaps.go ]] || rm test/released/maker/histories.go
[[ -d internal/protocol/timers ]] || rm test/released/{tasks.go,maker/tasks.go}
export CGO_ENABLED=0
go vet ./test/released/maker
go build -o bin/ ./cmd/tideline ./test/released/maker

makers=()
for fixture; do
  kind=${fixture%:*}
  bin/maker -binary "$tree/bin/tideline" -dir "$tree/$kind" -kind "$kind" -port "${fixture#*:}" -out "$here/testdata/$commit-$kind.zip" &
  makers+=($!)
done
status=0
for maker in "${makers[@]}"; do
  wait "$maker" || status=1
done
exit "$status"
