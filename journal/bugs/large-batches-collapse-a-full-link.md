# Many batches of 4 MiB on a full link hold up every client

**Open.** Rank 356: When many clients fill a node's link with batches of 4 MiB, other clients' requests wait for several seconds, and some shards change epochs with no fault. Keep batches to 1 MiB on links of 100 Mbit/s.

**How it shows.** [An independent review](../reviews/flow-control.md) ran three nodes with links of 100 Mbit/s, and 24 Go clients that each kept two such batches under way for 25 s. The nodes logged 35 to 144 endings of epochs, and an idle client's registrations waited up to 7 to 13 s. Leases were at risk, and none was lost. No answer was wrong, and the cluster recovered when the load ended. At 1 Gbit/s the same waits were 1.3 s for a registration and 4.2 s for an append.

**Causes.**

1. **A slow upload is taken for silence.** The client takes a detour and sends the payload again, at each change of way. In the story, 24 batches arrived 154 times, and all failed. With no scouts, none failed on seven seeds. On real processes this is rare: one logged run had one detour, and a run with no scouts was no better.
2. **The first batch to each node needs no credit,** since a write may overdraw the allowance. Here that is up to 48 batches, or 16 s of the links' time. From reading the code.
3. **Turns go by request and not by bytes,** so an append of one byte waits for a whole batch of every other client. From reading `Gate.Serve`.
4. **A follower that waits for room in its lane counts as stalled,** because `pollFollowers` compares with the writer's tail and not with what was sent. Its share is not proven.

**What was tried.** For the fourth, `polled` was set to `sent` while the follower waits. Three runs logged 17, 62 and 18 endings against 144, 78 and 35, and acknowledged 82, 67 and 77 batches against 56, 65 and 81. The story was no better, so the change was not kept.

For the second, a client asked before its first batches of over 1.5 MiB, and the node let them come one at a time ([the patch](../measurements/uploads-in-turn.patch)). On five seeds the story's registration waited 2.2 to 2.6 s against 3.7 to 5.0, but the batches took a tenth to a fifth longer. That misses the story's 2 s, so it was not merged.

**What is mended.**

- The first cause was the simulator's alone. The server sends a sign of life while a large request arrives, and now the simulator does too.
- The third: wants are served in the order of fair queueing by bytes.
- A writer whose full link committed nothing gave its shards to a follower whose link was as full. It now keeps them while most nodes ration. On real processes, with a burst of about 35 events of 4 MB and one run each, the nodes logged 181 endings of epochs at first, 174 with fair queueing, and 55 with both. 4 of 46, 2 of 42 and none of 52 appends failed. Look-ups had a p99 of 3 to 4 s in all three.

The second and fourth are left, and a follower that is 3 s behind is still left behind.

**Test.** `TestTheLargestBatchesHoldUpNoRegistrationForLong`, a story, is expected to fail. Repeat the run on real processes before closing this.
