# A node that was cut off while another stopped held dead leases for `--away-after`

**How it showed.** An independent tester of [an earlier fix](bug-own-absence-taken-for-anothers.md) found it, and that fix caused it. One node of five was cut off, another was stopped cleanly, and the first came back 25 s later. Of 18 holders that died in the next 20 s, 4 were still listed 50 s later, with the warning `absent_node`.

**Cause.** The first node dated the other's absence at its own return, until somebody told it better. But nobody dated a member that had stopped.

**Fix.** Nodes tell one that has just come back when they heard a member stop. It takes that for a clean stop if it has not heard the member since, and nobody has lost it since (`node/rollcall.go`). The patch is the tester's.

**Cost.** A new field in the envelope, `Stopped`.

**Test.** `TestANodeThatWasCutOffWhileAnotherStoppedHoldsNoLaterLease` failed before. The two of the tester's cases that were run again list none.
