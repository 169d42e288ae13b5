# A restore overfilled a quota, which then dropped events

**Found by** an independent test of the operator's tools.

**How it showed.** A namespace at 85% of its quota came back with 0 to 45,000 of its 90,000 events, and exit 0.

**Cause.** Each event became an append of its own, with 13 bytes that a batch has once. The quota was then set unseen.

**Fix.** Consecutive events of one stream, time and headers are one append again. That can still be up to 5 bytes larger, since the restore's sequence numbers are. So the restore counts the bytes first, and raises a quota that only this growth would fill. `--when-full` is set before the events, retention is held meanwhile, and the command fails if `--max-bytes` has removed any.

**Test.** `TestWhatFittedAQuotaFitsItAfterARestore`. `TestARestoreUnderALimitKeepsEveryShardsNewestEvents` now expects exit 1.

**Cost.** A quota may come back slightly larger, with a warning.
