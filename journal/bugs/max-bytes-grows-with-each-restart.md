# A log at `--max-bytes` took another eighth after each rolling restart

**How it showed.** An independent test of storage found 48 MB under a limit of 32, after four restarts.

**Cause.** A node always offered an eighth, and what had been taken of that was only in the writers' memory.

**Fix.** [The node says what is used](max-bytes-refuses-after-room-is-freed.md). A new writer can't tell whose that is, so a tenant that floods may take half of the rest again.

**Test.** `TestRestartsLetALogGrowNoFurtherThanItsLimit`.
