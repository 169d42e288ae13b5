# A new cluster holds expiry once if its gRPC callers abandon leases at a high rate

**Open.**

**How it shows.** `harborline.json` with `--api grpc` has no fault, but its writers hold expiry for `mass_silence` when the first executions are abandoned, for six TTLs, or [longer on starved nodes](bug-doubt-began-a-surge-anew.md). The dead are listed late, with the warning, and no live lease is lost. It takes ten instances that fall silent within half a TTL, which that workload has from 5% of its scale. With the Go client no hold begins, since a client that renews other leases is not silent.

**Cause.** Over gRPC and HTTP each instance is a client, and the writers have yet to learn how many are usually silent. A restart of all nodes forgets that too.

Such callers also get a hold after all nodes have been starved of CPU. Leases don't age while their writer doubts, so those that were abandoned meanwhile count as falling silent together when it ends. Status then failed for a further 10 to 50 s, with TTLs of 10 s.

**What was tried.** No change was made, since each that was considered evicts the living. When the first of those leases is due, the writers have seen the same as if a rack whose holders renew at half of their TTL had been cut off. To hold nothing until a rate is learnt would evict such a rack in any cluster where leases are seldom abandoned. [Judging all writers together](bug-holders-cut-off-together.md) made this show at a lower rate: it took ten on one writer before.

Callers that deregister, rather than fall silent, avoid it.

**Test.** `TestSteadySilenceInANewClusterIsNotHeld`, which is expected to fail.

**It has become more common.** At 6a1ce2e, [a check from outside](checking-the-fixes-from-outside.md) met it in three runs with no fault, and dead leases went up to 41 s late. The same runs had passed earlier. Judging all writers together is the likely cause, but that was not bisected. That fix stays, since without it a rack of up to 45 clients lost live leases on five nodes.
