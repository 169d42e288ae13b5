# An admin of a prefix could keep the cluster's admin from making any token.

**How it showed.** In an independent review, a tenant made and revoked tokens in a loop. The cluster's admin could not make one in 20 s. By the same loop, a leaked token could move to a new one faster than it could be revoked.

**Cause.** A new token had to name the next serial, and the tenant always took it first.

**Fix.** An admin of the cluster may skip up to 4,096 serials, and its client skips further each time that it loses. Others must still take the next. Since a creation can now follow one that it didn't see, the limits and the name are checked again when it is applied.
And a tenant's family may make 256 tokens at once, and then one a second. Each node counts the tokens that it sees in the map, so the pace is the cluster's.

**Tests.** `TestATenantCannotKeepTheClustersAdminFromMakingAToken`, in the slow target, `TestATenantCannotMakeTokensFasterThanTheyCanBeRevoked` in `guard`, and `TestACreationThatSkipsSerialsIsCheckedAgainWhenItIsApplied` in `access`.

**Cost.** An older node ignores a creation that skips, so don't make tokens while old and new nodes are mixed. A tenant that makes over 256 in a hurry waits. One tenant can still make another's creations try again.
