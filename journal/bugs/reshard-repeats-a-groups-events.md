# A restore into fewer shards repeats events for a group that is behind in over 4,096 streams

**Open.** Rank 160: A restore into fewer shards repeats events for a group that is behind in over 4,096 streams.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/reshard-repeats-a-groups-events.py).

**Cause.** A shard's progress has room for only so many streams (`backup/regroup.go`).

**Test.** `make test-open BUGS=reshard-repeats-a-groups-events` expects the script to fail.
