# An independent review of the later fixes

It attacked the fixes from the reviews of [the epoch store](of-the-epoch-store.md), [links](of-links.md), leases and [the reviews](of-the-reviews.md), and those for tokens at a stranded writer, bad inodes and `register`.

**Found, and fixed.** [A revocation didn't wait](../bugs/revoked-token-at-a-stranded-writer.md) for a node that refused connections, so it could return while that writer still took the token.

**Tried, and held.**

- Status is clean through a load balancer, and beside an address that is dead. A long-lived client's call then takes up to 0.5 s if that refuses connections, and 2 s if it is silent.
- A token's writes all pass at round trips of up to 0.88 s between the nodes. At 1.2 s none does, though writes without a token do. That is the recorded cost.
- Without their fixes, the tests of the snapshot, the join during a move, the forgotten epoch and the stranded writer fail.

**Held, by reading only.**

- No removal or replacement is blocked for good. Four voters that could commit one can commit the demotion, and each new try counts the departures again.
- A dropped snapshot is sent again. A caller with a newer map is waited for until anything answers at its address, a newer map comes, or the node restarts.
- A seal that waits for its checkpoint's epoch is answered. The mark for "not yet found" is 0, and epoch 0 has no replica to seal.
- A token's write is turned away after the check of its turn, like any other that is pushed back, so it breaks no order.
- A spare's log files come back with numbers that are too low. `--max-bytes` goes by offsets, so that costs no history.
- The floor in a rebuild, the shared inflow, the wait after a leader is lost, conditions on an unsure head, the follower's warning, the poller's passes, the writers' reports, the control lane's standing in, the outdated identity, the failed compaction, and `register`.

| changed test | verdict |
| --- | --- |
| `TestALossOfTheEpochStoreIsNotBelievedOnAnOldMap` | Stricter. It wants one more problem, which is true, and still fails if another cluster's map counts as newer. |
| `TestAPowerCutAfterTheScrubFailedToReadCostsNoRaftItem` | As strict. It fails if the cure sets the log aside first, and passed 30 runs. |
| `TestAnOldDiskRebuildsNothingWhileAListedNodeIsSilent` | The same. Its staging only moved to a function. |
| `TestAGatewayFindsAnotherWayInTimeForTheShortestLease` | Stricter: the same limit, at one more size. |
| The three tests that were expected to fail, of bad inodes and the stranded writer | They want all that they did, and those of bad inodes want more. |

**Still in doubt,** and not reproduced.

- A writer whose map lacks even a token's creation can't hear of its revocation from a follower. It would take that token's writes from a forwarder that lacks only the revocation.
- A damaged checkpoint in `checkpoints.spare/` keeps that directory, so every later start finds damage until it is deleted. `Verify` reads no spare.
