# Removed nodes that were most of the cluster kept a revoked token working

**How it showed.** The model of the lease on tokens found it. Three of five nodes are cut off, and all three are removed. The other two revoked a token, and the three served it for as long as they ran.

**Cause.** Most members renewed each other's leases for ever, so that two dead voters would stop no caller. And once all that were left knew of a revocation it returned, so that dead machines could be removed.

**Why no rule has both without a limit.** Call two voters A and B, and the rest C, D and E. The three can't tell a partition from the death of A and B. Those can't tell it from the death of the three. So if the three serve for a time T without A and B, a revocation by A and B must wait for T. The only choice is T, which was infinite on one side and zero on the other.

| option | outcome |
| --- | --- |
| Only most voters renew a lease, so T is a second. | A review tried it, in two lines. Both stories passed, but two dead voters stop every caller with a token at once, in a cluster of any size. |
| Most members renew one only if a voter is among them. | Not built. C is a voter in the case above, and can be removed unheard like any other node. |
| Count T from when the voters last heard the removed nodes. | Not built. It would spare the wait if they had long been dead, but every voter would have to keep those times through restarts. |
| **Most members renew a lease for 15 minutes after most voters last did.** | Chosen. |

**Fix.** Each node notes when most voters last answered it, with no newer map than its own. That time is never passed on. A removal that half of the old list can't be told of is announced once most voters have had it for 15 minutes and 5 s (`node/introductions.go`). The rule that all who are left will do is deleted.

**Why 15 minutes.** The two costs are unequal. While a revocation waits, every node in reach already refuses the token, and only the confirmation is late. When the time runs out without the voters, all callers stop. So it is as long as an operator may need to bring a voter back, and status says that it is running.

**Cost.** Two voters that stay down for over 15 minutes stop every caller with a token. Leases don't run down meanwhile. After most of a cluster is removed, revocations are confirmed only 15 minutes after the last removal, where it took 2 s. A new leader of the epoch store begins that wait afresh. Promise 44 is [amended](../amended-promises.md).

**In an upgrade.** A node of 0.4.0 has no such limit, so nobody is outwaited before cluster version 4. A leader of 0.4.0 still has the old rule, and a node that was removed while it ran 0.4.0 must be stopped.

**Tests.** `TestRemovedNodesThatWereMostOfTheClusterMissNoRevocation` and `TestMostMembersTakeTokensForALimitedTimeWithoutTheVotersAndKeepTheirLeases`, with mutants 22n and 22o. The model has the search `most-are-removed`, and a flaw for the old rule and for each of the three parts of the new.
