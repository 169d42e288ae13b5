# Each return from a clean stop delays a dead lease's expiry by a sweep

**Open.** Rank 374: Each node that returns from a clean stop can put off a dead lease's expiry by 0.1 s, so many restarts within one TTL add up. The lease is marked unheard on time.

**Found by** the simulator, seed 944005999, which fails alike at 242724a3. Two nodes restarted within a TTL of 1 s. The lease was marked after 1.7 s, and was still live after 2 s.

**Cause.** For one sweep just after each return, the writer held the lease for `absent_node`. Probably the new boot's first heartbeat ends the node's planned stop a moment before its absence ends, so the absence passes for an unplanned one (`Roll.absences`).

**What was tried.** No fix. The same condition keeps live leases when a stopped node starts again behind a broken link, and [two earlier changes near it](stop-unseen-by-a-node-that-was-cut-off.md) lost live leases.

**Test.** `TestNodesThatReturnFromACleanStopDelayNoExpiry` is expected to fail.
