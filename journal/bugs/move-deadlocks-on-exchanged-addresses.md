# In a move of the whole cluster, latecomers at each other's addresses waited for ever

**Fixed.** One member of a cycle first gives up its old address.

**How it showed.** An independent test of the core log moved five nodes to addresses from a pool that had the old ones. Two that don't vote got each other's, and started after the voters. 15 of 16 shards stayed down.

**Cause.** The new history has the new addresses only of the members that have answered by then. The rest move one at a time, and [in a cycle none could go first](swapped-addresses-wait-for-ever.md). That entry has the fix and its cost.

**Tests.** `TestLatecomersToAMoveExchangeAddresses`. `TestAStoppedClusterTakesAnyOfItsAddressesInAnyOrder` draws the cycles and the order of starting.
