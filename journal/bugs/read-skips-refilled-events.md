# A read from the start left out events that had been copied back

**Found by** an independent test of [the fix for disks that are put back](put-back-disk-keeps-its-purges.md). If a stream was read while its first events were still stubs, later reads from its start and watches since `oldest` left them out until the shard's epoch changed.

**Cause.** The node noted where a stream's unexplained stubs ended, and began each such read there. Nothing ended the note when the events came back.

**Fix.** A read always begins at the stream's start, and uses the note only if it meets such stubs there. That also covers stubs that were a peer's. A note is void once the disk has refilled any of the shard since its read began (`node/strays.go`).

**Test.** `TestAReadFromTheStartGetsPurgedEventsOnceTheyAreBack`.

**Cost.** One more page for each read from the start of a stream that has such stubs.
