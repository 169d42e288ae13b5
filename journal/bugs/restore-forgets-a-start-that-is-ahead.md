# A restore forgot a saved cursor's start that was still ahead

**Found by** an independent test of the fixes, as a lead.

**How it showed.** A cursor from a read since an hour ahead was saved, backed up and restored. It then gave an event of now. A group kept its time.

**Cause.** A backup had only the cursor's offsets.

**Fix.** It has the time too.

**Test.** `TestARestoreKeepsAStartThatIsStillAhead`.

**Cost.** None.
