# An older `restore` took a backup's unsure events for ordinary history

**How it showed.** An independent review saw that `restore` at 272d62b ignores the marks in a later backup.

**Cause.** The marks are a new field, which it skips, and the file's format number had not changed.

**Fix.** A backup that has unsure events has format 2, for which that `restore` says to use a newer tideline. Any other still has format 1.
The command writes the number, so an older `backup` that asks a newer node still writes 1.

**Test.** `TestOnlyABackupWithUnsureEventsHasALaterVersion`. `TestDamageIsNeverRestored` now takes 3 for its example of a later format.

**Cost.** A changed format, for those files alone.
