# A deleted value was in doubt again after 1,024 more deletions

**Found by** an independent test of recovery. A value that was deleted after a loss read as absent, and later as `DATA_LOSS`, until `confirm-recovery`.

**Cause.** Only its deletion tells such a value from one that the loss has taken, and a shard remembered its last 1,024.

**Fix.** A shard that is in doubt forgets no deletion since the fork, and keeps one for each name. Nobody is charged for them, so there must be a bound. At 16,384 names it turns further deletions away, and says why. So a deletion that is acknowledged always lifts the doubt. To search the log for the deletion would need no bound, but retention may remove the record.

**Test.** `TestEveryAcknowledgedDeletionLiftsItsValuesDoubt`.

**Cost.** Up to 400 KB of memory and 330 KB of checkpoint for a shard in doubt, and a search of that list for each absent value. Past the bound, deletions wait for the confirmation.
