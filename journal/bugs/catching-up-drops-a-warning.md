# A view that was catching up listed the dead as fresh, without `expiry_held`

**How it showed.** The audit [began to check every listing for the warning](../reviews/of-lease-tests.md). In its first run, after two nodes were killed, a Go client's view listed a lease 8 s after its TTL, as of a time at which it had been warned, and no longer warned.

**Cause.** A subscription dates each progress mark by the freshest that it has had. A mark from a replica that is still catching it up states no staleness and no warning. So it borrowed the earlier mark's time, and dropped that mark's warning. Watches over gRPC, HTTP and the command line get their marks in the same way.

**Fix.** A mark that borrows a time borrows its warning too (`session/subscription.go`).

**Test.** `TestAMarkThatIsDatedByAnEarlierOneKeepsItsWarning`, and the audit's L1.

**Cost.** A watch may go on warning until its next fresher mark.
