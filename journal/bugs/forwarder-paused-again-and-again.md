# A holder lost its lease when its only node was paused again soon after a thaw

**How it showed.** An independent review paused a forwarder twice or more, in stories with a TTL of 1 s. The holder could reach no other node.

- With tokens, a second pause within 300 ms of the thaw lost the lease, in 27 of 32 timings.
- With or without, the lease was lost after 10 to 40 pauses of 1.1 or 3 s, if no renewal got through between them.

**Cause.** The first came with [the fix that prolongs a thawed node's absence](thaw-held-unrelated-leases.md). A renewal got through before that absence ended, so it didn't cover the lease, and no second absence began.
In the second, each thaw ended the absence, and the lease ran down until the writer missed the node again. A silence gets only one grace. Reports of stuck renewals had covered some of these runs, until they were no longer made after a thaw.

**Fix.** An absence that has not ended covers what falls silent when the node goes out of reach again. A node that is heard for under a second, between two absences of over a second, counts as stuck when it comes back (`node/rollcall.go`).

**Tests.** `TestALeaseOutlivesAForwarderThatIsPausedAgainJustAfterItsWait` and `TestALeaseOutlivesAForwarderThatRunsOnlyForMoments` failed before.

**Cost.** After the second of two such absences, dead leases that are silent are held for 1.3 s and a grace, with the warning. A single pause costs what it did.
