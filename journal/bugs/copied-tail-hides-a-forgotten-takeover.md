# A cursor of a forgotten epoch got no resync, if a recovery had copied the deposed writer's tail

**Fixed**, before any release had [skips](../skipping-between-epochs.md). It was found by reasoning, and a story then showed it.

**Cause.** A planned epoch opens before a leap. A cursor at its very start is a true handover's, or a forgotten takeover's that has passed as many lost records as the deposed writer's tail has. The first needs a follower that had the writer's last record, so the close tells them apart by that. But an earlier recovery may have copied that record to a follower, and ended before its close.

| option | verdict |
| --- | --- |
| Every cursor at that start gets a resync | Reasoned. So would a watcher's after an ordinary power cut, just after a handover. |
| The first recovery notes the lone record in the map before it copies | Reasoned. A rival of the forgotten takeover may have made the copy, and old disks forget its note with the takeover. |
| The follower notes the copy only if the epoch has a plan | Reasoned. Its map may lack the plan, which can also reach the epoch store after the copy. |
| The follower syncs a note before it fetches any last record | Built. `TestATakeoverCostsAFewSyncs` failed, with 26.8 ms without a writer where it allows 18.5. |
| **It does so only for a record that no follower had** | Chosen. The note is on the same disk as the record, and is kept as an accepted takeover is, until the epoch is closed. |

**Cost.** One sync of the Raft log in a recovery that keeps records which only the writer has, for all of a turn's shards together. It was not timed on real nodes. A takeover from a dead writer pays nothing.

**Test.** `TestAForgottenTakeoverResyncsItsCursorsThoughTheTailWasCopied` got no resync before. So does the search `leaps/flaw/a-copy-leaves-no-note`.
