# An older release's backup and restore dropped what they didn't know

**Found by** an independent test of the promises.

**How it showed.** b18acb5's commands exited 0, dropped headers and namespaces, and turned the value `100` into a cursor.

**Cause.** A node sent its parts to any caller, and the file named the oldest format that seemed to do.

**Fix.** A caller states its format, and is refused unless that is the newest. Every file names the newest. Older ones are still read.

**Test.** `TestEveryBackupHasTheNewestVersion`, and `oldBackupIsRefusedWhereItWouldDropHeaders` in test/released.

**Cost.** A program that calls `Backup` must state format 4. a2e46cfa's command falls back to its own session, and makes its own kind of backup, with that release's bugs.
