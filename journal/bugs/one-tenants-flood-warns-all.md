# One tenant's flood of renewals puts a warning on everybody's look-ups

**Open.** Rank 194: One tenant's flood of renewals sets `expiry_held` for every service in those shards, and can slow others' renewals over gRPC and HTTP. Their leases still expire on time.

**How it shows.** A reading of the manual found it. While a writer is behind on one tenant, a look-up of another's service warns of `overloaded`. The test doesn't cover the slower calls, which come from the channels that a node's gateway shares.

**Cause.** `ExpiryHeld` is one value for a shard, and followers hear only that.

**What could be done.** Say which services have a held lease, in the writer's word to its followers too.

**Test.** `TestOneTenantsFloodOfRenewalsPutsNoWarningOnAnothersService` is expected to fail.
