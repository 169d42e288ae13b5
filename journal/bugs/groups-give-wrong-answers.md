# A group's lag counts removed events, `group create` says "created" of one that exists, and `UpdateGroup` without `park_after` turns parking off

**Open.** Rank 169: A group's lag counts removed events, `group create` says "created" of one that exists, and `UpdateGroup` without `park_after` turns parking off.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/groups-give-wrong-answers.py).

**Cause.** These are separate omissions, in the count, `cli/group.go` and `gateway/groups.go`.

**Test.** `make test-open BUGS=groups-give-wrong-answers` expects the script to fail.
