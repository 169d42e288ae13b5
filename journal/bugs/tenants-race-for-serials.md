# An admin of a prefix can make another's new tokens try again

**Open.** Rank 196: An admin of a prefix that keeps making tokens can make another's `token create` try again. An admin of the cluster is not held up.

**How it shows.** The author of [an earlier fix](race-for-serials.md) found it. Two tenants choose the same serial, and the later creation does nothing. Its client tries again with the next, and can lose again.

**Cause.** The client chooses the serial, since the hash that it sends covers it.

**What could be done.** Hash only the secret, and give the serial when the command is applied. Something else must then stop a late repeat from reviving a revoked token.

**Test.** `TestATenantsNewTokenIsMadeThoughAnothersOvertakesIt` is expected to fail.
