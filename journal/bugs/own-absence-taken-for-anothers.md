# A node took its own absence for another's, and live leases were lost

**How it showed.** An independent tester of [an earlier fix](partition-moved-to-the-holders.md) found it. With `--away-after 40s`, one node was cut off. After 25 s a second was, with eight holders, and the first came back. In 2 of 11 runs all eight lost their leases. In the run whose logs were kept, the second node lost its place in the shards 40 s after the *first* had been cut off.

**Cause.** The first node sometimes won the election as it came back. It then marked the second away by how long it had not heard it, and that ended every writer's hold. A search for the same mistake found five more, each of which a story then showed:

- A leader whose one link to a node had long been broken marked it away as soon as a second node missed it.
- A node that was rightly away, since no voter heard it, could still forward renewals by a detour. When that ended, nothing was held.
- A node that had started inside a partition kept its start as the date of an absence, though the others told it a later one.
- A node that came back told its own old date to nodes that had restarted meanwhile, and they believed it.
- A node that had seen another stop, and was cut off before it started again, held nothing for it.

**Fix.** No change makes a hold shorter.

- Towards `--away-after`, the leader counts only time in which it reached most voters and a second node missed the member too (`GoneFor` in `health/view.go`).
- A writer ends a hold by the date of the absence. It goes by the mark only in the last 3 s, since far nodes miss a member late, or for a member that it has never heard and that nobody can date (`node/rollcall.go`).
- A node that loses a member within 20 s before it is left with under half of the nodes, or while it is, dates that absence at its own return, until a node that knows tells it. For 20 s it passes on its earlier date only as a lower bound, in the new field `LostOrLater`.
- A member no longer counts as stopped once the others have lost it at a later date.

A vote still moves after 2 s of the leader's own silence, once a second node misses the voter: moving it early loses nothing.

**Cost.** Time without a quorum no longer counts towards `--away-after`, so history is copied that much later. If most nodes die and only some return, dead leases may be held for up to `--away-after` from that return, as after a restart of all. The mark no longer ends [the hold after a pause](pause-renews-an-absence.md).

**What is left.** A node that is left with exactly half of the nodes still trusts its own date, as does one that had lost the member over 20 s before. That matters only if every node that knows better restarts before it can say so.

**Tests.** These failed before: `TestALeaderThatWasCutOffMarksNoNodeAwayEarly`, `TestALeaderWithAnOldBrokenLinkMarksNoNodeAwayEarly`, `TestAHolderWhoseNodeIsAwayButHasOnlyJustLostItsDetourKeepsItsLease`, `TestAHolderKeepsItsLeaseWhenAPartitionMovesFromANodeThatStartedInIt`, `TestAHolderKeepsItsLeaseWhenAPartitionMovesToANodeThatHasStartedAgain` and `TestAHolderKeepsItsLeaseWhenAPartitionMovesToItsNodeAndTheOthersRestart`.
