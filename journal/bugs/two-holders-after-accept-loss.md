# After two lost disks and `accept-loss`, a lock can have two holders that both keep renewing, if a waiter saw the holder's expiry that was then lost

**Open.** Rank 139: After two lost disks and `accept-loss`, a lock can have two holders that both keep renewing, if a waiter saw the holder's expiry that was then lost. Fence its writes.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/losses/two-holders-after-accept-loss.py).

**Cause.** After `AwaitTurn`, `hold` in `client/lock.go` waits only for a renewal, and never reads the queue again.

**Test.** `make test-open BUGS=two-holders-after-accept-loss` expects the script to fail.
