# A writer that was cut off expired a live lease, because old messages still reached it

**Fixed.** A writer dates every member's answers to its roll call by its own stamps.

**How it showed.** The simulator, seed 1215 at 5890bab9, failed L2. A writer and one follower of five nodes were unplugged, and 2 s later the writer expired a lease of 1 s whose holder was trying the other nodes.

**Cause.** The network was delivering some messages up to 2 s late. The roll call took any message as a sign that its sender is in reach, so the writer seemed to hear most nodes until after the lease's deadline. It saw no minority at that moment, and no absence that began when the lease fell silent.

**Fix.** While a lease has missed a renewal, each sweep calls every member with a stamp, which comes back in the answer. What a member sends counts only up to half a second after the last stamp that it has answered. Beyond that it is no proof that the writer hears most nodes, and the leases that fell silent meanwhile are held as for an absent node.

| tried first | what was wrong |
| --- | --- |
| Dating each absence from the last answered ping | A member that seems present has no absence, so the seed still failed. |
| A hold while a partner's answer to a ping is a second overdue | It mended the seed. But nodes that share no shard with the writer get no pings, so a review of that fix lost the lease in two stories of nine nodes. Nor did it stop the mark. Pings could not be the proof for that: their answers share a lane with records, whose queues would keep the dead listed. |

**Cost.** Near members are now called too, ten times a second while some lease has missed a renewal. Dead leases expire later while some member's answers take over 400 ms, and are marked later, by the excess, while most members' do. Nodes of a2e46cfa get no stamps, so their late messages count until they are upgraded.

**Tests.** `TestLateMessagesFromNodesThatAreCutOffCostNoLease`, `TestLateMessagesFromANodeThatSharesNoShardCostNoLease` and `TestLateMessagesHideNoMinority`, and mutants 14e and 14f.
