# A snapshot could overtake a change of members, and leave Raft with the wrong voters

**How it showed.** An independent review found it by reading. In a story, a voter that had caught up by a snapshot took another voter for a learner, and could not be elected with its vote. Stale promotions and demotions could as well have had it count a quorum that is none.

**Cause.** Raft takes up a snapshot's members as soon as it gets the message. A node applies committed entries only when their sync ends. A change of members that was being synced was so applied on top of a later snapshot.

**Fix.** A node drops a snapshot that comes during a sync, as it already did with a peer's map. The leader sends another.

**Test.** `TestASnapshotDoesNotOvertakeAChangeOfMembers`.

**Cost.** Such a node catches up a heartbeat later.
