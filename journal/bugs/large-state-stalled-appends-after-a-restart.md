# With one large shard, a node's restart stalled appends for minutes, in waves

**Found by** an independent test of the limits.

**How it showed.** Four nodes had links of 100 Mbit/s, three quarters full, and one service of 90 MB that didn't change. One node was killed, and started 3 s later. Appends that had waited 45 ms then waited up to 28 s, and that had not ended after 100 s.

**Cause.**

- A replica that had missed more than a page of records fetched the whole state, however large that was.
- A checkpoint went as one envelope, and its sender asked no budget. It took the link from replication, so followers were left behind, and fetched it again.
- The fetcher's budget was charged afterwards, so its reads then stood still for seconds.
- A home that is no replica copied checkpoints without any charge. If a peer took a second to encode one, the next peer sent it too.

**Fix.** With a checkpoint of over 256 KiB, a replica replays records unless those of earlier epochs are more bytes than that. The open epoch's are on its own disk, and are not charged to the link. If they counted, a replica would be as far behind again whenever a slow copy had ended.

A peer sends only a first piece, and keeps the rest. The fetcher asks for each further piece under a grant, with 16 in flight (`history/checkpoints.go`). It has peers keep at most 32 MiB for it, or one checkpoint. A peer that is asked needlessly sends 256 KiB at most, and forgets the rest after 30 s. Pieces may fail for 5 s before it begins again elsewhere: a first version gave up after 16 failures, which one short stall of the peer was enough for. A writer, for which appends wait, needs no grant.

No cluster version is needed. An older node asks for no pieces, and sends all at once, as before.

**Result.** In the same test the longest wait after the restart was 254 ms, and no state was fetched. In a second run the node did fetch the 90 MB, once, and the longest wait was 1.9 s. With its disk wiped that was 1.3 s. Both were over within 20 s, and no later wave came. Those waits began while the node was still down, when three links carried the load of four, and were not traced further. One later run without the large service had waits of up to 4.6 s for 19 s, also untraced.

**Cost.** A replica that does need a large state gets it at the pace that the links can spare, so it is ready later. It syncs the open epoch's records meanwhile. A node that sends a large checkpoint holds it in memory for that long.

**Tests.** `TestANodeThatRestartsReplaysRecordsInPlaceOfALargeState`, `TestALargeStateIsCopiedOnceAndHoldsUpNoAppend`, `TestTheCopyOfALargeStateGoesOnAfterItsSourceHasStalled` and `TestTheCopyOfALargeStateOutlastsLostPiecesAndItsSource`.
