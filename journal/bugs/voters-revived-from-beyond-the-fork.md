# Voters that a recovery had given up served their old history

**Fixed.** Such voters now [always stop](../one-history-serves.md). What follows is the earlier rule. A quorum whose voters have all started in the last 2 s no longer counts as a side that works, wherever their logs end. Each node says in its status whether it has just started.

**How it showed.** An independent review killed three real nodes, restarted one, and ran `recover`. The other two then started on their own disks, with the survivor in reach. They proved those disks, elected a leader, and went on acknowledging appends that the cluster never got, in 6 runs of 6.

**Cause.** [The first fix](../reviews/founding-and-authority.md) covered only disks from before the fork. A survivor that restarts may not know that its last entry was committed, so it forked at map 5 where the others had 6. They then passed for a side that had outlived a mistaken recovery.

**Options.** Stopping every given-up node that has just started would end a side that does work, at its next rolling restart. So a voter that has been running for longer still protects the others.

**Frozen voters did the same.** A second review froze two voters, or cut each off from all, ran `recover`, and ended the fault. They served on in 8 stories of 8, though the survivor was in reach at once, since only a restart counted. Now any second without the epoch store counts as one, unless the node has already outlived that recovery. A node would have exited if it had heard during such an outage, so this only takes a race away.

**What remains.** Voters that hear of the recovery late, but within 2 s, acknowledge appends until then, and exit with a message that says so. Those that hear later serve apart, and status fails. No node can tell that case from a mistaken recovery. It is an assumption in [the guarantees](../../docs/guarantees.md#beyond-the-model), and `revival/beyond/heard-late` in the rule's model.

**Tests.** `TestVotersThatWereGivenUpInAnOutageDoNotReviveTheirHistory`, `TestCrashedVotersFromBeyondTheForkDoNotReviveTheirHistory` and `TestNodesThatAMistakenRecoveryGaveUpCanRestartInTurn`.
