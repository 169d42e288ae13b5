# A restore emptied a busy namespace that trims

**Found by** an independent test of the fixes to backups.

**How it showed.** Of 992 restored events none was left after 5 s. Once [quotas trimmed by exact counts](../trimming-by-exact-counts.md), 908 of 980 were.

**Cause.** A namespace in use is often a little over its quota at the backup's moment, and the restore set that quota.

**Fix.** [The restore raises it](restore-obeys-an-unconfirmed-quota.md).

**Test.** `TestARestoreRaisesAQuotaThatWouldTrimItsEvents` failed before.

**Cost.** The quota stays larger by what the namespace was over, with a warning.
