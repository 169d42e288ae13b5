# A stopped node made every dead lease expire minutes late

**How it showed.** An independent review of the design stopped one node of three. A dead lease of 2 s was still there after 14 s, and would have been for five minutes. Every rolling restart did that, which 0.4.0 had not.

**Cause.** [Any absent member held every lease that fell silent](holders-cut-off-long-after-a-node.md), since a stopped node may have started again beyond a cut.

**Fix.** A member holds nothing while two facts say that it has no process: the last boot that the writer heard said that it was stopping, and its machine has refused a connection within the last half second. Refusals alone would not do, since a firewall can send those. When they end, the member is absent from that moment. No message changed.

**Cost.** A node that says farewell, and starts again behind a firewall that rejects, holds no lease for holders that reach only it. These still hold expiries: a machine that is switched off or a pod that is deleted, since those refuse nothing, and a stop that the writer didn't hear.

**Tests.** `TestOnlyAFarewellAndRefusalsSinceShowThatAMemberIsStopped`. The stories of clean stops want `EXPIRED` on time again, such as `TestAStoppedNodeHoldsNoLeaseEvenAtFarWriters` and `TestUnderChurnTheDeadGoOnTime`. The simulator's L1 excuses a stopped member only after a fault or another node's start, and the audit's only while it is starting.
