# A review of the last fixes to leases

An independent review of 64dc21b, 7665383, 44282c2, be64aa9, 520c04c and d0156dd.

**Found.**

- Fixed: [a detour to a node that has no shard went unseen](../bugs/detour-to-a-node-without-shards.md). It is older than these commits.
- Open: since 44282c2, [strangers' handshakes can keep the dead listed](../bugs/strangers-keep-the-dead.md). Without it they evict the living, so it stays. One slow client holds nothing.

**What held.**

- Each commit's tests failed with its fix undone. be64aa9 and d0156dd were otherwise only read. The latter changes which reason a warning gives, and never whether there is one.
- 7665383: 400 racks, with up to three TTLs from 1 to 20 s, spread over the writers or split by TTL, each lost the same number of leases with and without it. That number was not always zero: racks that fail slowly, or whose TTLs differ widely, [may be no crowd](../bugs/few-clients-that-reach-no-node.md).
- 64dc21b: a holder kept its lease through 40 rhythms of pausing its only node, with and without tokens. Four lost it without the fix. Beside a node that kept pausing, a dead lease of another client went within 29 s, with `--away-after 20s`. In one of three rhythms that was 12 s later than without the fix.
- 520c04c: with five nodes, a holder that was cut off with its node kept its lease while another node restarted again and again.

**Changed tests.** `TestWhatOlderNodesOfThisVersionSendCanBeRead` gained a sample for version 11, and `TestAHolderWhoseLastDetourHadJustRestartedKeepsItsLease` lost only its mark. Both are as strict as they were.
