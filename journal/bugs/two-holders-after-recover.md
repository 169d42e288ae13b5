# After `recover` or `accept-loss`, a lock whose TTL is over `--lock-ttl` can have two holders

**Open.** Rank 140: After `recover` or `accept-loss`, a lock whose TTL is over `--lock-ttl` can have two holders.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/two-holders-after-recover.py).

**Cause.** No survivor knows the longest TTL that the lost disks had granted.

**Test.** `make test-open BUGS=two-holders-after-recover` expects the script to fail.
