# Every listing failed while no one home had all of a shard

**Fixed.** The writer joins the names from several disks that have the range between them.

**Found by** an independent test of removal.

**How it showed.** Beside nearly full disks, where repair waits, appends and reads worked. But `tideline streams` failed, and so did `delete --prefix`, which would have made room.

**Cause.** A listing needed one home with the whole range, and a stand-in never counted.

**Fix.** If no such home answers, each member in turn gives its names and says what it holds, until nothing is left (`history/scattered.go`). A node of 0.5.0 gives no names to that question, and is passed over.

**Cost.** Only where a listing used to fail: one more round of the members for each page.

**Test.** `TestStreamsAreListedThoughNoDiskHasThemAll`.
