# A review of claims on names, thaws and crowds

An independent review of d32db8d, 4e4110b, 022e974, 204161d and fab63a4, by stories and the model of five writers.

**Found and fixed.**

- [A second pause of a forwarder](../bugs/forwarder-paused-again-and-again.md) cost a live lease, in two ways.
- [Waiting TLS handshakes](../bugs/holder-waits-for-a-handshake.md) cost a live lease.
- [Later crowds kept the dead](../bugs/later-crowds-kept-the-dead.md) of earlier ones.

It also fixed [the detour by a node that had just come back](../bugs/detour-by-a-node-that-just-came-back.md). A run of the audit found [a warning with the wrong reason](../bugs/change-of-epoch-hid-a-holds-reason.md), which is fixed too.

**Found, and open.** [A contested name holds up a gateway's writes](../bugs/contested-name-holds-up-a-gateway.md).

**What held.**

- By reading, a claim is for one name, which the token must be allowed to write, and the sweep ends it. `--if-absent` and plain renewals don't meet it. Nothing of the rule for new tenants is left in the code.
- Beside a link to the writer that was cut one way or both, and a holder on a detour, dead leases went within 150 ms of their TTL. They were held while a holder's only node heard nobody, as the guarantees say.
- The argument that [a new rate of silence](../bugs/new-rate-of-silence-is-held.md) can't be told from a rack is sound for the first three TTLs of each silence. The review found no evidence that separates them. It did not justify the longer holds, which are now gone.

**Changed tests.**

- `TestLookUpsWarnOfALeaseThatASlowRepeatKeeps` is as strict. Its case with a wait still demands `OK`, and the other takes `INTERRUPTED` for one reason only. Both passed on ten more seeds.
- `TestOneTenantCannotHoldAnothersExpiry` has its first workload back, and the same assertions. But it passes with all tenants counted as one, since it waits a minute and the hold ends sooner. `TestOneTenantsCrowdHoldsNoLeaseOfAnother` is new, and fails then.
- In `registry/crowds_test.go` no limit was loosened, and the model is stricter. The two tests there that became expected failures, and the story `TestSteadySilenceInANewClusterIsNotHeld`, are the true cost of undoing the rule. One test no longer sets a field of that rule, and asks the same.
- `TestARegistrationThatWasOnlyOutOfTurnStillGivesWay` has the same six attempts, now as a number.
