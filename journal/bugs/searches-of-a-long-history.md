# With a day of history, conditional appends failed, and then kept others from reading.

**How it showed.** With 50,000 log files, 100 of 100 first conditional appends failed at 20 a second. Two minutes after their caller had left, nobody could read three recent events. A writer under repair could never search its peers, and its retries stopped repair.

**Cause.** A search for a rare name asked every file, in one job of a small pool, and went on whether or not anyone wanted the answer.

**Fix.**
- Closed files are put in groups of 256, each with a Bloom filter of its names in a file of its own (`storage/groups.go`). A search reads one block for a group, and passes over it if the name isn't there. A group speaks for a file only while that has the sidecar that the group was made from.
- A search of the disk returns how far it has got after 20 ms, so other reads take their turns and peers answer in time.
- A look-up, a read and a watch take no further step once their session or subscription has ended. A gateway's callers share a session, so a read is also answered after 2 s with what it has, as a page with more to come.
- An independent review added the same for a conditional append, whose look-up ran to its end after a gateway's caller had left. After 2 s it pauses, and the write is told to retry. It goes on from there if that write, or another to the stream, comes (`TestALongLookUpGoesOnOnlyIfItsWriteIsSentAgain`).

All 100 appends now succeed. With 100,000 files, one took 67 ms, and 81 ms on a writer under repair.

**Tests.** `TestASearchForARareNameSkipsMostFiles`, `TestASlowSearchSaysHowFarItHasGot`, `TestAGroupDoesNotSpeakForAFileThatHasChanged` and `TestADamagedGroupHidesNothingAndIsMadeAgain`, and the stories `TestASearchEndsWhenItsCallerHasGone` and `TestALongReadIsAnsweredWithHowFarItHasGot`. The contract of a disk now lets a filtered page stop short, so `disktest` asks for the rest, and compares the whole as before.

**Cost.** A new kind of file, `log/*.names`, which earlier releases ignore: about 3 bytes for each distinct name of a group, not counted by `--max-bytes`. Each sidecar is read once more, at up to 200 MiB/s, so after an upgrade a long log is searched slowly until its groups are made. A search still [took a step for each epoch](search-steps-through-epochs.md).
