# A copy that was written back over its directory was not noticed

**Found by** an independent test of vouching and of copied directories.

**How it showed.** `cp -a copy/. dir/` put back copies from the same boot. Three offsets were given again, and a cursor skipped three events.

**Cause.** The file that marks an original kept its inode and its time of birth.

**Fix.** The mark's change time is noted too, which any write to it moves. A tool like `rsync` leaves the mark alone, but a log file that it has replaced was last written before it was born, and that counts as well, on Linux.

**Test.** `TestACopyIsNoticedHoweverItIsPutBack`, which imitates `rsync`. The script passes unchanged.

**Cost.** A `chown -R` or a hard link makes a directory pass for a copy, so offsets may jump. A start looks at each log file's times.

**Since.** The marks and their test are gone, since [every cold start leaps](snapshots-of-all-disks-reuse-positions.md).
