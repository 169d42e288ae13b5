# After a `recover` that lost all three disks of a shard, an `archive claim` that acts before `accept-loss` deletes the other shards' part of the old era, so that era can't be saved whole

**Open.** Rank 135: After a `recover` that lost all three disks of a shard, an `archive claim` that acts before `accept-loss` deletes the other shards' part of the old era, so that era can't be saved whole. Save it, and accept losses, before you claim.

**How it showed.** An independent test of the archive showed it on real nodes, with [this script](../../test/open/testdata/operators/claim-before-accept-loss-spoils-the-era.py).

**Cause.** `hasLostState` in `internal/server/archive/others.go` needs the shard's fork, which comes only with `accept-loss`.

**Test.** `make test-open BUGS=claim-before-accept-loss-spoils-the-era` expects the script to fail.
