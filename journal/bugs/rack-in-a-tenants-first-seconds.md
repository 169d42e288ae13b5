# A rack that failed in a tenant's first seconds could pass for abandoned leases

**How it showed.** An independent review cut off racks of 10 to 50 clients in a model of five writers, while three to five others registered in a second. Most racks lost leases, 13 s after the tenant began. After the cause had been narrowed, 121 of 288 racks that were cut off after 8 or 11 s still did.

**Cause.** A rule for new tenants was meant to cure [the hold of a new cluster](new-rate-of-silence-is-held.md). It held a lease with its crowd only if the clients that fell silent at one moment stood out from those before and since. With a few seconds of evidence, it took a rack that failed little by little for a steady rate of abandoned leases.

**Fix.** The rule is gone, since a live lease comes before promptness. Of 288 such racks (10 to 50 clients, failing over 0 to 3 s, after 8 or 11 s), 2 now lose a lease. Both had [just ten clients, and failed over 3 s](few-clients-that-reach-no-node.md).

**Test.** `TestARackThatFailsLittleByLittleInATenantsFirstSecondsKeepsItsLeases` failed before. The other tests of a new tenant's racks stay as they were, but that `TestTheRestOfACrowdThatIsHalfBackGetsItsGrace` no longer sets a field of the rule.
`TestOneTenantCannotHoldAnothersExpiry` has its steady flood again.

**Cost.** That hold is back, with the warning: a new cluster whose gRPC or HTTP callers abandon two or more leases a second lists them for a minute or two. The check from outside fails on it again in its calm schedule, where leases went up to 38 s late, and in that of the herd. With the Go client, `harborline.json` and `failover.json` had no `mass_silence` while they ran, with all of their leases and a fiftieth of their appends, and silent leases went at most 413 ms late when calm. Three tests that passed are now expected to fail. The writers' reports lost three fields, so the peer protocol is at version 10.
