# Many batches of 4 MiB on a full link hold up every client

**Open.** Rank 356: When many clients fill a node's link with batches of 4 MiB, other clients' registrations wait up to 13 s and their appends up to 29 s, and shards change epochs with no fault. Keep batches to 1 MiB on links of 100 Mbit/s.

**How it shows.** [An independent review](../reviews/flow-control.md) ran three nodes with links of 100 Mbit/s, and 24 Go clients that each kept two such batches under way for 25 s. The nodes logged 35 to 144 endings of epochs, and an idle client's registrations waited up to 7 to 13 s. Leases were at risk, and none was lost. No answer was wrong, and the cluster recovered when the load ended. At 1 Gbit/s the same waits were 1.3 s for a registration and 4.2 s for an append.

**Causes.**

1. **A slow upload is taken for silence.** The client takes a detour and sends the payload again, at each change of way. In the story, 24 batches arrived 154 times, and all failed. With no scouts, none failed on seven seeds. On real processes this is rare: one logged run had one detour, and a run with no scouts was no better.
2. **The first batch to each node needs no credit,** since a write may overdraw the allowance. Here that is up to 48 batches, or 16 s of the links' time. From reading the code.
3. **Turns go by request and not by bytes,** so an append of one byte waits for a whole batch of every other client. From reading `Gate.Serve`.
4. **A follower that waits for room in its lane counts as stalled,** because `pollFollowers` compares with the writer's tail and not with what was sent. Its share is not proven.

**What was tried.** For the fourth, `polled` was set to `sent` while the follower waits. Three runs logged 17, 62 and 18 endings against 144, 78 and 35, and acknowledged 82, 67 and 77 batches against 56, 65 and 81. The story was no better, so the change was not kept.

**Test.** `TestTheLargestBatchesAreStoredWhenManyComeAtOnce`, a story, is expected to fail. It shows the first cause, so repeat the run on real processes before closing this.
