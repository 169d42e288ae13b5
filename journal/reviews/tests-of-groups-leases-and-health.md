# Tests of groups, leases and health, and those that were loosened

An independent review at 77c81747, on a very busy machine. Mutants were built with Go's `-overlay`. "Read" means that nothing was run.

## The claims that an old test was wrong

| claim | verdict | evidence |
| --- | --- | --- |
| The dead holder | **Right.** The new test is looser only beside pauses or a change of writer. | On real processes a lease of 3 s lapsed after 3.3 s, and after 7.1 s when all nodes were paused for 500 ms. Promise 40 allows that, and the old test allowed 5 s. |
| Status and `vouch` | **Plausible, but not reproduced. Still looser than the originals.** | Pauses of 150 and 400 ms made a node suspected, but `status --check` passed beside all six pauses that were tried. Any logged stall of 30 ms in 14 s, of any kind on any node, excuses eleven kinds of problem. One cluster logged 27 such stalls in under a minute, so on a busy machine the excuse nearly always applies. The two new stories excuse nothing, and pass. `vouch` was only read. |
| A read beside a removal | **Right**, and the helper is now stricter. | A read whose output was blocked gave 27 of 3,000 events, and then exited 1 with the retention's message. |
| P4e at the node, under overload | **Right only as the promise now stands.** Promise 23 has an exception for it, and those workloads check the caller. | The named test passes. No overload was run. The account might link [the bug](../bugs/grpc-appends-end-late-under-overload.md). |
| The idle poller's lag | **Right**, and it still catches its bug. | It passed 5 of 5. With sleep counted as lag it failed 5 of 5, with about 5 ms against a limit of 4. |
| The race detector's parallelism, and the time limit | **Right.** No assertion changed. | Read. |

## Other changes

| change | verdict | evidence |
| --- | --- | --- |
| `Cluster.Exposed` waits for the mark of damage | **The old one was wrong.** Status lists a problem for as long as the mark stands, so a second bad disk then is beyond the fault model. Waits for repair are stricter. | The new story passes. Without the change it ends waiting for `accept-loss`. |
| Chaos's `--away-after` | **Acceptable, but a guarantee needs mending.** The trace agrees with the code, which tops a lease up to the lesser of its TTL and `--away-after`, and to at least 3 s. "A hold is limited" says "topped up to its TTL", by which the seed's leases had 7 s, and should have outlived a silence of 6.3 s. The new story pins the code's rule. | Twelve leases of 20 s, with `--away-after 2s`, were gone after 22.6 s, and after 22.3 s at a2e46cfa. That sentence gives 32 s. Little coverage is lost: of 2,000 seeds, 534 keep the short time, against 538. The seed was not run again. |
| The large event's deadline | **Looser: 2 minutes in place of 2 s.** It catches the bug, but would pass a long delay, or a failover that frees the window. A story could bound the time. | It passes in 0.15 s. Without `lend` it fails after 120 s. |
| Members that come and go, and the three restores with a member | **Stricter.** They no longer excuse repeats after a failover. | The first passes, and the others were read. On real processes, 142 clean leaves beside 33 faults repeated nothing. |
| The simulator's G1 and G5 | **Stricter.** G1's new clause takes any notice of the shard, so it guards the first gap best. | Read. |
| `TestARecoveryIsOneGap` confirms first | **As strict.** It wants the same count. | It passes. |
| The busy link's packet loss | **Stricter:** 4 s in place of 20, and no longer expected to fail. | It passes. With 1% and 4% of real packets to one node dropped for 75 s, status never called it well once it was blamed, and did so 9 s after the loss had ended. a2e46cfa took 13 and 18 s. |
| `startJob`, and a renamed story of the archive | No assertion changed. | Read. |
