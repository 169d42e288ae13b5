# Floods by more than eight tenants put a warning on other tenants' services

**Open.** Rank 376: While more than eight tenants flood one shard's writer with renewals, look-ups and watches of other tenants' services can have `expiry_held` too. Those instances are still marked and expired on time.

**Found by** [the fix that told tenants apart](flood-warns-services-that-sort-among-its-own.md), as its limit. A story in the simulator shows it.

**Cause.** The writer names the flooded services to its followers in at most eight ranges, one for each tenant. From the ninth on, the last range is for anybody's services.

**What was tried.** With the bound lifted, the story passes. But the ranges go with every confirmation, so with each fresh look-up at a follower, and each progress mark searches all of them. A cluster may have 1,024 tokens, whose ranges would take 45 KB with names of 19 bytes, from a writer that is already behind. A higher bound only moves the limit. Sending the set only when it changes needs an acknowledged exchange, since a follower that missed it would leave out a warning that is due.

**Test.** `TestNineTenantsFloodsPutNoWarningOnAnothersService` is expected to fail. `TestEightTenantsFloodsPutNoWarningOnAnothersService` is its control.
