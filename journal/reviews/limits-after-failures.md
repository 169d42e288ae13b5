# The limits that the documents gained after a failure, and what became of each

A review of ad4b8b0 listed the sentences that had been added to excuse a failure. A weaker sentence is no fix, so each was gone through again. Numbers are those of [the promises](../../docs/contributing/promises.md).

## Fixed, and gone from the documents

| the limit was | test |
| --- | --- |
| Don't resume a service's watch after a restore. | `TestARestoredWatchOfTheRegistrySaysResync` |
| One token can hold every tenant's expiry. | `TestOneTenantCannotHoldAnothersExpiry` |
| With a long history, conditional appends are slow and hold up reads. | `TestASearchForARareNameSkipsMostFiles` |
| Holders that are cut off with a minority are safe only if they are ten or more. | `TestEvenOneClientThatIsCutOffWithANodeKeepsItsLeases` |
| With a raised `--suspicion`, keep TTLs above thirty times it. | `TestARackThatIsCutOffEvictsNobodyWhateverTheSuspicion` |
| An outage of all clients evicts them after about four TTLs. | `TestAnOutageOfAllClientsEvictsNobodyUntilAwayAfter` |
| A minority or an overload evicts the living after `--away-after`. | `TestADoubtThatIsStillTrueOutlastsAwayAfter` |
| A full table of keys stops keyed writes for a minute. | `TestAFloodOfKeysIsSlowedAndStopsNoRegistration` |
| A drain can't end beside a dead node. | `TestADrainGivesWayOnceANodeHasBeenDownForLong` |
| A drained voter counts as the one bad disk. | `TestAVoterIsNotRemovedUnbeknownToAnother` |
| Only the log warns of a certificate's end. | `TestStatusNamesACertificateThatIsNearItsEnd` |
| The systemd unit was untried, and killed nodes. | `TestANodeMakesOnlyTheSystemCallsThatItsUnitAllows` |
| `--max-bytes` may leave under three quarters, to free files that are partly trimmed. | `TestTheLimitLeavesMostOfItselfThoughAnotherNodeTrims` |
| A second rebuild may reuse positions even by a right clock. | `TestARebuildGoesOnAboveTheLossesThatItHasForgotten` |

## Known issues, each with a test that is expected to fail

| the limit | promise |
| --- | --- |
| [A second rebuild needs the command's clock, or most nodes', to be right](../bugs/second-rebuild-with-a-wrong-clock.md). | 62 |
| [One tenant can erase the others' history](../bugs/one-tenant-erases-history.md). | 18, 68 |
| [Fewer than ten clients that reach no node](../bugs/few-clients-that-reach-no-node.md) lose their leases. A soak's 9 lost leases fit this, which is unproven. | 38 |
| [A hold ends at `--away-after`](../bugs/holders-cut-off-beyond-away-after.md). | 37 |
| [An abandoned registration](../bugs/abandoned-registration.md) can replace its retry. | 36 |
| [After a power cut or a crash, the rest wait](../bugs/restart-waits-for-an-absent-node.md) for an absent node or a stalled voter, or for `vouch`. A clean stop avoids that only on conditions. | 44, 50 |
| [Subscriptions can move a starved node's shards](../bugs/subscriptions-on-a-starved-node.md). | 68 |
| [Dead instances stay listed without limit](../bugs/dead-leases-outlive-their-bound.md) while a writer is overloaded or in a minority. | 40 |
| [Of two slow machines, one is relieved](../bugs/second-slow-node-keeps-its-shards.md). | 51 |
| [A node that loses packets is not relieved](../bugs/lossy-node-keeps-its-shards.md). | 51 |
| [A long history makes a restart slow](../bugs/start-grows-with-the-history.md). | 54 |
| [There is no quota on disk or rate](../bugs/one-tenant-fills-the-disks.md). | 68 |
| [A slow or full writer's successor may start a TTL afresh](../bugs/lease-timers-are-sent-once.md). | 40 |
| [With no CPU to spare, a silent follower keeps its place for 20 s](../bugs/busy-cluster-keeps-a-silent-follower.md). | 51 |
| [After an accepted loss, a watcher can get a second resync](../bugs/second-resync-after-a-loss.md). | 30 |

## No fix is possible

| the limit | why |
| --- | --- |
| `vouch` needs the operator's word that no disk has lost data. | A last write that was synced and then lost leaves the same bytes as one that a power cut interrupted. |
| A node that is removed undrained or by force counts as the bad disk, and must be stopped. | Its copies are gone. And to the others, one that runs on out of reach is the same as one that has stopped. |
| An attempt that arrives after its key has expired is a new write. | Messages may be late without bound, and a table that forgot no key would grow without bound. The request says nothing of when it was sent. [A node that thaws](../bugs/keyed-call-waited-out-a-freeze.md) does know. |
| A retry may end as "unknown" if the shard has forgotten it. | Likewise. A backlog [no longer causes that](../bugs/backlog-ends-as-unknown.md). |
| Losing every copy of a checkpoint loses the older records. | Only the ends of the epochs tell a record from one that was never committed, and they were there. It takes three bad disks, and is reported. |
| A crowd's short leases are held as long as its longest. | While a rack is out, its live short leases and its dead ones send the same: nothing. To end the dead sooner ends the living, which `TestARacksShortLeasesAreHeldAsLongAsItsLongOnesAtAnotherWriter` forbids. |

## Two promises conflict

| the limit | kept | gives way |
| --- | --- | --- |
| [A node that is alone shows a token no records](../bugs/revoked-token-at-nodes-that-are-cut-off.md), however stale they may be. | 73 | 46 |
| [A node that can read nothing stops](../bugs/passing-read-error.md), and isn't repaired. | 3 | 53 |
| [Repair waits](../bugs/every-byte-was-history.md) if a full log has more damage than the disk has room. | 18 | 53 |

## Left as they are

These have no test that is expected to fail, and no proof that they must be so.

| the limit | why |
| --- | --- |
| A silent lease goes within 2 s, where it was "about a second". | No case was found to test. In 72 simulated runs, calm or with one or two planned stops of the writer, a lease of 10 s went at most 0.12 s late, and one of 1 s at most 0.9 s. The rest is slack. |
| An operator can't cancel a drain. | That would be a new command, and no promise has it. The failure behind the sentence is fixed: a drain that can't end is called off. |
