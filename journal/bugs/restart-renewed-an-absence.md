# Beside a node that had long gone, each restart held dead leases again

**How it showed.** An independent tester of the lease fixes found it. A node was drained and switched off, and not yet removed. The others restarted cleanly 50 s later. Eight holders died soon after that, and stayed listed for `absent_node` until `--away-after` had passed.

**Cause.** A node that starts dated the absence of a member that it had never heard at its own start. Two fixes made that matter: the hold now [reaches 20 s further](holders-that-follow-a-node.md), and [counts drained nodes](holders-cut-off-with-a-drained-node.md), which are never marked away.

**Fix.** The others tell a node that has just started how long ago they lost that member, by any way, and it takes the latest of their answers (`node/rollcall.go`). If none knows, as after a restart of all, a drained member is taken to have gone 20 s before the start.

**Cost.** Envelopes have a new field, `Lost`, which is sent for 20 s to a node that has come back while another is absent. After a restart of all nodes, a holder that they have heard, and that is then left with a drained node that they haven't, loses its lease. Such a restart still holds the leases that are never heard after it, and beside an absent node that is not drained, those that fall silent in the next 20 s.

**Tests.** `TestRestartsLongAfterANodeHasGoneHoldNoLease`. `TestAHolderThatIsCutOffWithANodeKeepsItsLeaseThroughRestarts` guards the other side.
