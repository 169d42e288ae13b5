# A node that was paused while another died holds leases that die after its thaw

**Fixed.** Such a lease is [marked unheard](../unheard-leases.md) at its TTL. Only its expiry is still late, as [the guarantees](../../docs/guarantees.md#leases-without-a-linger) say.

**How it showed.** An independent tester of the lease fixes found it. One node of five was paused for 31 s, and another was killed a second into that. Eight holders died 3 s after the thaw. One or two of them, in the shards that the first node had taken back, were still listed 40 s later, with the warning `absent_node`. No live lease is lost.

**Cause.** A writer holds the leases that fall silent [within 20 s after it loses a node](holders-that-follow-a-node.md). One that was paused misses the node only when it thaws. The others tell it an earlier date, but it [takes the later one](partition-moved-to-the-holders.md). The hold ends when the node is back or removed, or `--away-after` after the thaw.

**Why the hold stays.** It could take the others' date. But a holder that is left with the absent node just after the thaw, and is now kept, would then [lose its lease](holders-cut-off-long-after-a-node.md), and the writer can't tell it from one that died. A live lease comes first. No code was tried.

**Test.** `TestANodeThatWasPausedWhileAnotherDiedMarksALaterLeaseOnTime`.
