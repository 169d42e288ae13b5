# One tenant's flood warned all the others after a handover

**How it showed.** [The fix that narrowed the warning](one-tenants-flood-warns-all.md) left this case. In the simulator a writer was behind on one tenant, and was then stopped. Its successor warned every service of `overloaded`, until that tenant's dead lease had used up its grace.

**Cause.** The timers that a writer hands over don't say which leases a flood has held. If the flood followed the shard, the next writer found that out for itself. If not, it took the late lease for a sign of trouble in the whole shard.

**Fix.** The timers do say that the last delay was `overloaded`, and how long each lease was held. The next writer takes a tenant's lease with both for flooded. That only decides which services are warned, and a late lease's own always is. A flag for each timer would be exact, but their packed format has no room for one that an older node could skip.

After a crash no timers come. The warning is then `new_writer`, for the whole shard, with or without a flood.

**Cost.** If a whole node was overloaded before a handover, the next writer may warn only the services of the leases that were held.

**Test.** `TestAFloodPutsNoWarningOnAnothersServiceAfterAHandover` failed before.
