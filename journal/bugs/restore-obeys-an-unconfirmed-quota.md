# A restore obeyed a quota that a recovery had left in doubt

**Found by** an independent test of the fixes to backups.

**How it showed.** A backup was taken before `confirm-recovery`. Of its 500 events the new cluster kept 92, with exit 0.

**Cause.** The restore confirmed each quota, even one that it had just counted as exceeded.

**Fix.** It raises a quota that trims until the restored events fit, and says so.

**Test.** `TestARestoreRaisesAQuotaThatWouldTrimItsEvents` failed before.

**Cost.** The quota comes back larger, and full, so later appends trim as usual unless the operator raises it further.
