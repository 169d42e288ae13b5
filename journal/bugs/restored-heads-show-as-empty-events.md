# Restored heads showed as empty events until their floor had risen

**Found by** a review of the fix that restores heads.

**How it showed.** With a map from before the floor rose, a read and `backup --data` each gave an empty event that nobody had appended, and the stream was listed. It takes a restore that stopped there, or a disk or a node that missed the rest of its maps.

**Cause.** The head of an expired stream was an ordinary event, which only the floor hid.

**Fix.** It is the record that other restored heads are, which no reader gets, but without a trim.

**Test.** `TestARestoredHeadIsNoEventBeforeItsFloorRises`.

**Cost.** The writer follows each batch of them with a commit note.
