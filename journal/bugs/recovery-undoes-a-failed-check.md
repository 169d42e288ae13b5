# After a loss of its last update, a lease was renewed for good as it had been before

**Found by** an independent test of the clients.

**How it showed.** `register --check` had marked an instance as draining. `recover` or `accept-loss` lost that record, the holder went on renewing, and the failing instance was offered for as long as it ran.

**Cause.** We counted on leases to put the registry right after a loss. But a renewal named only the incarnation, which had survived.

**Fix.** In all three clients a renewal also names the revision of the lease's last acknowledged update. If the state has gone on without that, the answer is that there is no lease. `register` then replaces its own old incarnation. No record ends the lease early, since a holder that misses the answer counts on its TTL.

**Test.** `TestALeaseWhoseUpdateWasLostIsNotRenewed`, `TestAFailedCheckOutlivesARecoveryThatLostIt`, and one in each package.

**Cost.** A few bytes in such a renewal. The old state is offered until the holder registers again, or for a TTL. Callers that renew by themselves must name the revision, and clients of earlier releases don't.
