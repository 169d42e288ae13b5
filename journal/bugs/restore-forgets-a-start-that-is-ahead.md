# A restore forgot a saved cursor's start that was still ahead

**Found by** two independent tests of the fixes.

**How it showed.** A cursor from a read since an hour ahead was saved, backed up and restored. It then gave an event of now.

**Cause.** A backup had only the cursor's offsets.

**Fix.** It has the time too.

**Test.** `TestARestoreKeepsAStartThatIsStillAhead`.

**Cost.** None.
