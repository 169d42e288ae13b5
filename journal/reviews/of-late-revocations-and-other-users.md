# An independent review of slow revocations, room for renewals, and a lock's other users

It covered c190ab8, 7460fa2, 0ecea44, f884c85 and 8f2ff4c. The test of each fails when its fix is undone.

**Found.**

- A failover during a revocation through one node [made it time out](../bugs/revocation-confirmed-too-soon.md). That is fixed.
- A process that [becomes another user](../bugs/command-that-becomes-another-user.md) outlasts its lock. That is open.
- With a node frozen and a timeout of 2 s, `AcceptLoss` spends it all on the clocks, and gives an unknown outcome. With 3, 5 and 10 s it succeeded, given no losses. That is left as [a cost](../bugs/second-rebuild-with-a-wrong-clock.md), since a shorter check would hear fewer clocks.

**What held.** On five real nodes with a pair cut off, the revocation failed as it should: through one node, through a forwarder that was cut off too, and for a token that revoked itself. The room for renewals was checked only by reading and by its tests.

**Tests that were changed.**

- `holderLie` is right. L2 judges only leases whose registration was acknowledged, so the old lie could be no breach. L2 is unchanged, and a record with no place for the lie still fails.
- `TestPipelinesThatWaitLeaveRoomForRenewalsAndForOtherShards` is as strict. It fails without the bound of 32 MiB.
- `TestARevocationIsNotConfirmedWhileAWriterAndItsFollowerAreAbsent` only gained assertions. Each of its two revocations fails it when that one's fix is undone.

**As an ordinary user,** on two cores, one test of `./test` failed in four runs of four: [a lock had no fuses](../bugs/no-fuses-for-an-ordinary-user.md). With that fixed, `./test` and `./internal/cli` passed three times.
`TestRegisterStopsItsCommandWhenItCannotRenew` had failed once elsewhere, at a load average of 550, when its command got no turn between SIGTERM and SIGKILL. It passed all 21 of these runs, at a load of about 100.
