# Floods by more than eight tenants put a warning on other tenants' services

**Found by** [the fix that told tenants apart](flood-warns-services-that-sort-among-its-own.md), as its limit. While more than eight tenants flooded one shard's writer with renewals, look-ups and watches of others' services had `expiry_held` too.

**Cause.** The writer named the flooded services to its followers in at most eight ranges, one for each tenant. From the ninth on, the last range was for anybody's services.

**What was tried.** With the bound lifted, the story passed. But the ranges go with every confirmation, and 1,024 tenants' would take 45 KB with names of 19 bytes. Sending the set only when it changes needs an acknowledged exchange, since a follower that missed it would leave out a warning that is due.

**Fix.** The names were the size, and they only narrow a warning within the tenant that floods. So from the ninth on, a range covers all of its own tenant's services, in about ten bytes. Release 0.4.0 reads such a range as it is meant.

**Cost.** Those tenants get the warning on all their services in the shard. If 1,024 tenants flood one shard at once, each of its confirmations has 10 KB more, and each warned answer searches 1,024 ranges.

**Tests.** `TestNineTenantsFloodsPutNoWarningOnAnothersService` failed before, and there is one with a hundred. `TestServicesHaveAllThatWereAddedAndNoneOfOtherTenants` no longer excuses a wrong warning beyond eight.
