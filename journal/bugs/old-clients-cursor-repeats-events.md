# After a move or a recovery, a cursor from a b18acb5 client gives newer clients a resync and repeated events

An independent check of every promise showed it on real nodes: a cursor that b18acb5's `tideline read` had printed after a move gave the new `tideline watch` a resync, and two events again.

**Cause.** Such a cursor names no history.

**Why the cursor can't be mended.** After a move, its bytes are those of a cursor that the old machines gave for another event at that offset. To go on from it would skip events in silence for that reader, where the resync only repeats some and says so.

**Fix.** Nodes refuse that client's reads and watches, and say which client to build with. The code that served it is deleted: free credit for headers, a resync in place of each deletion, and the guard against its backups.

**What can't be refused.** The plan was to refuse its sessions. But its Hello has the same fields and version as that of 5a5ee95c, whose clients must keep working, and so have its writes. They are still served. A cursor that such a client makes from an acknowledgement, like one that was stored earlier, still gets the explicit resync after a move or a recovery.

**Test.** `TestAClientFromBeforeHeadersIsRefusedItsReadsAndWatches`.
