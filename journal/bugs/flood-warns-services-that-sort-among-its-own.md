# One tenant's flood put a warning on other tenants' services that sorted among its own

**How it showed.** A review of [the fix that narrowed the warning](one-tenants-flood-warns-all.md) noted it. In the simulator, a tenant with `app/a` and `app/z` floods, and a look-up of another's `app/m` has `expiry_held`.

**Cause.** The writer named the flooded services by ranges of names, and guessed from a name's first part whose it was.

**Fix.** Each range states its tenant, and every replica's table knows in which services each tenant has an instance. A filter is warned only if it picks such a service, which one binary search tells. A walk over the services of a prefix would have cost that much for each progress mark, in the middle of a flood.

**Cost.** With tokens, every replica keeps an index entry for each pair of a tenant and a service, and updates it with each change to the registry. [Beyond eight flooding tenants](nine-floods-warn-other-tenants.md) in one shard, the last range was for everybody's services again, until that was fixed too. The ranges have a new key in the message, and a node that doesn't know it warns all.

**Tests.** `TestAFloodPutsNoWarningOnAnothersServicesThatSortAmongItsOwn` failed before. `TestServicesHaveAllThatWereAddedAndNoneOfOtherTenants` checks the index and the ranges against a walk.
