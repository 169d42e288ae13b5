# Any token can make a node hold many times its budget, with many calls that ask every shard, such as `Mark`

**Open.** Rank 185: Any token can make a node hold many times its budget, with many calls that ask every shard, such as `Mark`.

**How it showed.** An independent test of gRPC and HTTP under stress showed it on real nodes, with [this script](../../test/open/testdata/stress/calls-to-every-shard-are-not-charged.py).

**Cause.** Such a call is charged as one, and its answers are free while they are gathered.

**Test.** `make test-open BUGS=calls-to-every-shard-are-not-charged` expects the script to fail.
