# An independent review of ten fixes, the gateway and revocations

It covered b4916e9, 341a606, eb93b75, 5d118e5, 40947fb, 1a79498, 9162822, bf5c0d2, 52dc0ee and 283cf66. The test of each failed with its fix undone.

**Found.**

- Fixed: [a node that hears nobody passed for a detour](../bugs/deaf-node-passed-for-a-detour.md), which 5d118e5 had left.
- Open then, and since fixed: [a detour by a node that has just come back goes unseen](../bugs/detour-by-a-node-that-just-came-back.md).
- Fixed: a gateway that was [paused again and again without voters](../bugs/revoked-token-at-a-node-that-thaws.md) cost its caller a lease. The first fix [held other leases too](../bugs/thaw-held-unrelated-leases.md), and broke L1 in the audit with TLS.
- Fixed: [with a long `--suspicion`, a lone node showed records to a revoked token](../bugs/patient-node-shows-a-revoked-token.md).
- Fixed: [a revocation was confirmed though two absent replicas could serve the token](../bugs/revocation-confirmed-too-soon.md). The argument that nothing more can be done holds for [what such nodes serve](../bugs/revoked-token-at-nodes-that-are-cut-off.md).

**What held,** in tests that were not kept. The stories ran on one seed.

| | attack |
| --- | --- |
| b4916e9 | A crash, a pause, a cut and lost questions in the middle of a round. `accept-loss` finished afterwards. |
| 341a606 | Ten registrations of a name that another client took every 5 ms, among the same client's appends. All ended. |
| eb93b75 | Commits that took 0.5 to 12 s, beside a seal, a pause and SIGTERM. No replica listed the lease late without a warning. |
| 5d118e5, 40947fb | With 4, 5 and 7 nodes: links that failed one by one, a pause, flapping, a new writer, and a node that only hears. |
| 1a79498 | Crashes, restarts and pauses at six moments of a repair of four shards under `--max-bytes`. |
| 9162822 | Random silences. Patience stayed within 480 ms, and faded. |
| bf5c0d2 | Random marks and resyncs. None dropped a warning. |
| 52dc0ee | Each founder lost its flag and got it back, and two other nodes lost theirs. The advice was right each time. |
| 283cf66 | 1,500 series of three starts with random errors and power cuts. The Raft log was kept. |
| cursors | 6,400 made-up cursors with good checksums, in reads, watches, conditions and saves over gRPC. No node failed. |
| watches | 24 watchers of a prefix made 4,869 gRPC calls over TLS, to random nodes, through kills, pauses and 229 resyncs. None had a gap or a duplicate, and each ended with the true list. |

DNS, HTTP, the guard's meters, the resolver and certificates were only read. A jump of the wall clock with TLS was not tried.

**The changed tests.**

| | Verdict |
| --- | --- |
| The checker's L1, in eb93b75 | Stricter: 2 s in place of 2.5, and from the numbering in place of the commit or the answer. |
| The story of two steps, in 40947fb | As strict, with one more cluster. Its node is now no voter either. |
| The busy stories and `TestPatience`, in 9162822 | Stricter: 16 epochs in place of 64, none on the first seed, and two more cases. |
