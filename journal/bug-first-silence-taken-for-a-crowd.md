# A new cluster held expiry once if its gRPC callers abandoned leases at a high rate

**How it showed.** With no fault, writers held expiry for `mass_silence` when the first leases were abandoned. In [a check from outside](checking-the-fixes-from-outside.md), about three clients a second fell silent, and dead leases went up to 41 s late, with the warning. `harborline.json` with `--api grpc` met it from 5% of its scale.

**Cause.** Over gRPC and HTTP each instance is a client. Writers began by taking it that none is usually silent, so the first ten were a crowd. [Judging all writers together](bug-holders-cut-off-together.md) made ten in the whole cluster enough, where it had taken ten on one writer.

**Fix.** An outage silences its clients at one moment: for each, that lies between its last renewal and when the next was due. Abandonment goes on after that moment, and new clients replace the old. The writer now notes how often each lease is renewed, so that holders which renew at half of their TTL don't blur this.

For up to a tenant's first eight TTLs, and only while it has a newcomer for every two silent clients, a lease is not held with its crowd at once. When it has run out, the clients that fell silent at one moment with it, on all writers, are compared with those that did before and since (`registry/newtenant.go`). If they stand out, it gets its grace and its hold. If not, it expires, and the surge teaches the usual rate. Everywhere else the rule is as it was.

In a model of five writers with 2 to 4 leases abandoned in a second, 9 of 541 starts still had a hold, and none of 53 at 15 and 25 a second. In 8 of the 9, ten or more had by chance fallen silent at one moment, and none before or since, which is just what a rack looks like.

At 60 a second, the check from outside still met a hold while the rate was rising, and again as the work ended. The estimate now allows for both. `harborline.json` at 5% over gRPC then had no hold, and silent leases went at most 830 ms late.

**Tests.** `TestSteadySilenceInANewClusterIsNotHeld`, `TestANewTenantsAbandonedLeasesGoOnTime`, `TestANewTenantsAbandonedLeasesGoOnTimeWhenItsWorkEnds`. `TestANewTenantsRackKeepsItsLeases` guards the other side.
`TestOneTenantCannotHoldAnothersExpiry` got its hold from this bug, by a steady stream of made-up clients. It now makes them in waves, and asks the same.

**Cost.**

- In those first TTLs an abandoned lease may go 700 ms later, and a hold is reported only from when the first lease has run out.
- A new tenant with newcomers is judged by its rate of silence as an old one is, but from a few seconds' evidence. So a rack that doesn't stand out from that rate loses its leases: one lease that is abandoned in the two seconds after the cut can raise the ten to about twenty. So does a rack that fails little by little while others register. Each sends the cluster just what steady abandonment may, and was kept only because that was. [That is a bug](bug-rack-in-a-tenants-first-seconds.md), and has since been narrowed.
- The writers' reports to each other have more fields, which older nodes can't read.

[A rate that begins later is still held](bug-new-rate-of-silence-is-held.md).
