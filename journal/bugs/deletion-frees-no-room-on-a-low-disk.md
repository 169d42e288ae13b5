# On a nearly full disk, a deleted stream's events stayed in the log

**Found by** an independent test of storage.

**How it showed.** A stream took the last room, and was deleted. After 113 s all of its events were on three disks, and appends were still refused.

**Cause.** Only packing purges the log. It may use the reserve only if it frees room, and that was judged by floors alone. A full disk also left its active file open.

**Fix.** A file with records from before a trim that is due counts as one that frees room, and is closed for that. The events went in 12 s, and appends resumed.

**Test.** `TestADeletionLeavesTheLogOfADiskThatIsShortOfRoom`.

**Cost.** After a trim, a disk that is short of room packs that shard's older files even if they have none of the stream's events, and borrows from the reserve meanwhile.
