# One tenant's flood of renewals put a warning on everybody's look-ups

**How it showed.** A reading of the manual found it. While a writer was behind on one tenant, a look-up of another's service warned of `overloaded`.

**Cause.** `ExpiryHeld` was one value for a shard, and followers heard only that.

**Fix.** The writer sums up the leases that such a flood has held apart from the others. If only they call for a warning, it is only for their services, and the writer's word to its followers names those. A follower keeps a wider warning until its state is newer than that.

**Cost.** The services go as at most eight ranges of names, [one for each tenant](flood-warns-services-that-sort-among-its-own.md). All were still warned [after a change of writer](flood-warns-all-after-a-handover.md). The flood [still slowed](one-tenants-flood-slows-others-calls.md) other tenants' renewals over gRPC and HTTP.

**Tests.** `TestOneTenantsFloodOfRenewalsPutsNoWarningOnAnothersService` failed before.
