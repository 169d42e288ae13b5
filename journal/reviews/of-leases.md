# An independent review of the writer's side of leases

It attacked the fixes for [expiry without proof](../bugs/expiry-without-proof.md), [holders that are cut off together](../bugs/holders-cut-off-together.md) and [the dead that were listed without a warning](../bugs/the-dead-listed-without-a-warning.md).

**Found and fixed,** each with a test that failed first:

- A rack of ten clients or more lost its leases if no one writer had ten of them.
- A follower stopped warning before it had applied the expiry.
- A lease of over half an hour was listed late without a warning, by its padding for the clocks.
- A connection that fell silent after a read had filled the buffer held its tenant's leases without limit.
- No test needed `short-ttl-extra`. One does now.

**Still open.** [A new cluster holds once](../bugs/new-rate-of-silence-is-held.md) under gRPC callers that abandon many leases.

**What held.** Reading found no way for a lease to expire early, or for an expiry to be undone. The earlier reproductions pass. So did `make demo`, two schedules of `make chaos`, and `failover.json` at 2%, which held nothing in its calm periods. With 1,500 connections that were always ready, the poller never claimed to have read past an unread frame, in 500,000 frames, and the shared lag stayed under 140 ms.

**Read, and left as it is.** A lease belongs to the family that is charged for it, so a backlog of another family's renewals doesn't hold it. A drained node that still runs holds no lease when it is cut off. A dead short lease among ten clients that renew seldom is held, with the warning, until one of them is heard. `roll` keeps a few bytes for each former member.

**Changed tests.**

| test or checker | verdict |
| --- | --- |
| `TestHalfOfTheNodesDelayExpiryUntilOneIsRemoved`, `TestInMinority`, `TestHowLongASilentLeaseLives` | Right: the old ones demanded expiry in a doubt that was still true. |
| `TestLosingOneZoneOfThreeDoesNotStopExpiry` | Right, and its bound is tighter. |
| `TestANewWriterDoesNotCountFromAnOldRenewal`, `TestTimersFromTwoEpochsAgoAreNotAdopted`, `TestTheHoldEndsAfterThreeMoreTTLs`, `TestHandoversDoNotLengthenTheHold` | As strict: each still fails when its rule is broken. |
| `TestHandoversDoNotRenewTheLimitsOnHoldsAndGrace` | As strict. It fails if a handover forgets the hold. Like the old one, it misses a forgotten grace, which a unit test catches. |
| `TestEvenALeaseThatIsNearlyOutSurvivesADoubt` | It catches the mutants of rules 15a and 15b. |
| `TestWhichSilencesAreHeld`, the inbox's tests of lag, `checkRepaired` | As strict or stricter. |
| The simulator's L1 | Stricter about warnings. Its two new allowances are bounded, and match the guarantees. |
| The audit's L1 | Laxer than before, as the new holds need. A fault excuses any lease that was renewed before it and not yet found late, until a TTL after its end. A stop excuses none. Leaving out leases that were nearly out was tried, and was wrong: a writer that is paused moves their deadlines, and then holds them too. |
