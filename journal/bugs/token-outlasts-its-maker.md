# An admin's token that expires could make one that never does

**How it showed.** A reading of the manual found it. Whoever held an admin's token for two hours could make another with the same rights and no end, so the expiry didn't bound a leak.

**Cause.** It was [a choice](../seeing-tenants.md), so that an operator's token for a day could make a service's.

**Fix.** A node refuses a token that would outlast its maker. Cutting its life short instead would stop a service at a time that nobody had asked for. For the same reason, tokens that exist keep their dates.

**Cost.** A lasting token takes a lasting admin's, or a node's certificate. The rule holds once every node runs this release, and needs no cluster version.

**Test.** `TestATokenMakesNoneThatOutlastsIt`.
