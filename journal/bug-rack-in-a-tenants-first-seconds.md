# A rack that fails in a tenant's first seconds can pass for abandoned leases

**Open.**

**How it showed.** [The rule for new tenants](bug-first-silence-taken-for-a-crowd.md) lost live leases that had been held before it. An independent review cut off racks of 10 to 50 clients in a model of five writers, while three to five others registered in a second. Most racks lost leases, 13 s after the tenant began, and many did after 40 s or after a restart of its writers. They did so if they failed over 3 s, if their holders renewed at half of the TTL with some jitter, or if one other lease was abandoned in five seconds.

**Cause.** The verdict has a few seconds of evidence, and took any silence beside the rack's for a steady rate.

**Fixed in part** (`registry/newtenant.go`).

- A tenant stops being new once it has been quiet for a TTL and a half (`TestAYoungTenantThatHasBeenQuietKeepsItsRack`). It is never new to a writer that took its leases over (`TestATenantIsNotNewToWritersThatHaveRestarted`).
- A renewal that is merely late is no silence (`TestLateRenewalsAreNotANewTenantsUsualSilence`).
- A lease that awaited a verdict got neither hold nor grace if its tenant stopped being new, and part of the crowd was back. It now gets the grace (`TestALeaseThatAwaitedAVerdictInVainGetsItsGrace`).
- The grace that a verdict gives was not told as `mass_silence` if no hold followed it, and seed 682156687946 broke L1. It now is (`TestTheGraceOfAVerdictIsToldAsAMassSilence`).

With TTLs of 10 s, 4 of 288 racks that were cut off 13 or 18 s after the tenant began now lose a lease. Of those cut off after 8 or 11 s, 121 of 288 still do, though a few of those would be lost without this rule too. 4 of 500 starts with steady abandonment and no fault have a hold, much as before.

**What is left.** In those first seconds, a rack that fails little by little sends the cluster just what the first abandoned leases do, until after they are due to be gone. The same goes for a small rack beside leases that have been abandoned from the start. Asking for two silences beside the crowd before it is refuted saved a third of these racks, and gave one calm start in twenty a hold.

**Why the rule stays.** Undoing it (`churning` always false) would keep these racks, and bring back a hold of 40 s or more in every new cluster whose gRPC callers abandon leases, with no fault at all. We judged that worse than a loss which needs a rack to fail in those few seconds. That is an exception to putting a live lease first.

**Test.** `TestARackThatFailsLittleByLittleInATenantsFirstSecondsKeepsItsLeases`, which is expected to fail.

**Cost.** A tenant that begins to abandon leases only after a quiet start, or whose writers have restarted, [gets a hold](bug-new-rate-of-silence-is-held.md) as any other does.
