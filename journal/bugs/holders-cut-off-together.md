# Holders that were cut off together lost their leases, and a hold could last for ever, for all tenants

**How it showed.** Clients that were cut off with one node of five lost nearly all of their leases, whether they were one, six or a third of all. So did a rack of 12 clients among 30, and all clients after 38 s of an outage. On the other side, a hold that began with an outage of 5 s was still on after 20 minutes. And any token could keep other tenants' dead leases and locks, with twelve made-up holders or ten large pings a second.

**Cause.** There was one verdict for the whole node: a hold on every lease, if most renewals were missing. That was too seldom true for a part of the clients. Once true, it kept the dead, which were then its evidence. It counted all tenants together, and so did the test for overload.

**Fix.** A hold is now on single leases (`registry/evidence.go`, `crowds.go`).

- A lease that fell silent when a node went out of reach is held until that node is back or away. Those that fall silent earlier or later are not, and a stop or a drain holds none.
- A node that has renewals for a writer and no way left to forward them says so on the control lane, and counts as out of reach meanwhile. Seed 297 showed the need: a holder that couldn't reach the writer, a dead node, and a dead lane at the third.
- A writer counts the clients of each tenant that have been silent for between half a TTL and a whole one, and learns what is usual. Ten or more, well above that, are a crowd. The leases that are silent then are marked and held, on the other writers too. An older silence can keep its own crowd held for 3 TTLs, but marks no further lease, so every hold ends.
- While none of a tenant's ten or more clients is heard, its leases are held for up to `--away-after`.
- A renewal that is turned away, or a connection that is never read to its end, counts for its own tenant only (`server/inbox.go`, `poller/lag.go`). A ping that is turned away counts for nothing.

A first version let a new writer infer the usual silence from the timers that it adopted. It then took a crowd that fell silent in a handover for usual. The old writer now passes on the shard's share.

An independent review found a hold that had no end. A connection whose last read happened to fill the buffer counted as unread until it sent more, so one client that fell silent then held its tenant's leases, or all in a cluster without tokens. A connection that a whole pass doesn't list is now dry (`TestAConnectionThatFallsSilentAfterAFullReadIsNoLag`).

It also found that a rack still lost its leases if no one writer had ten of its clients, as when each holds one lease: on five nodes, a rack of up to 45. Writers now name their silent clients to each other, and each judges them all together (`registry/reports.go`, `TestARackWhoseLeasesAreSpreadOverTheWritersKeepsThem`, `TestAClientThatIsSilentAtEveryWriterCountsOnce`). A silence counts as fresh for its whole term, which leaves a lease of 1 s time for that.

**Tests.** `stories/cut_off_holders_test.go`, `registry/evidence_test.go`, `TestOneTenantCannotHoldAnothersExpiry`, `TestARenewalThatIsTurnedAwayCountsForItsOwnTenantOnly`, `TestAConnectionThatNeverRunsDryIsLagOnlyForItsPayer`.

These demanded the old behaviour, and were changed:

- `TestLosingOneZoneOfThreeDoesNotStopExpiry` drops its leases after the zone is lost, and allows them a TTL and a second, where it allowed three TTLs.
- `TestANewWriterDoesNotCountFromAnOldRenewal` and `TestTimersFromTwoEpochsAgoAreNotAdopted` restart the node that they crash.
- `TestTheHoldEndsAfterThreeMoreTTLs` and `TestHandoversDoNotLengthenTheHold` have one client that is still heard. Their bounds are the same.
- `TestMassSilence` is now `TestWhichSilencesAreHeld`.
- The simulator's L1 allows `--away-after` while a node hears no client. It also no longer takes a cluster for calm while a wiped member is down.
- The audit's L1 allows for a lease that fell silent with a node.

**Cost.**

- A holder that dies up to two thirds of a TTL before a node does stays listed, with the warning, until that node is back or `--away-after` has passed, and then for a TTL. Its lock stays taken. In the shards that the node wrote, so does any lease that the new writer never hears.
- That holds even if only the link between that node and the writer has failed. When two zones of three lost their link and 16 holders died at that moment, 8 to 14 were still listed a minute later, with the warning. The hold was not lifted for a node that others still hear: their heartbeats don't show that its clients' renewals get through, and it can't tell the writer if they don't.
- Ten clients that really die together stay for about four TTLs, and for `--away-after` if they were all of their tenant's.
- A writer that starts with no history, and whose gRPC callers drop leases at a high rate, held them for up to six TTLs, until it had learnt that rate. [That is still open](new-rate-of-silence-is-held.md). With the Go client, at 5% of its scale and with 40% of its leases, no hold began, and silent leases went at most 403 ms late. On `failover.json` at 2%, none began in a calm period, where they went at most 115 ms late, and 20 s late beside a fault.
- Where ten clients or more renew seldom, a short lease that dies is held until one of them is heard, and then has its grace.
- A sweep of 12,000 leases takes about 0.5 ms (`BenchmarkSweep`, on a busy machine), where it took 63 µs.
- Nodes tell each other of crowds, of renewals that are stuck, and of members that were stopped. A writer that has or usually has silent clients sends each member a report in every sweep.
