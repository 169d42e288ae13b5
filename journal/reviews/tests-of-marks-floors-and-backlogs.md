# A review of the tests that the fixes to restores and recoveries changed

The reviewer wrote none of these changes.

| test | as strict? | was the old one wrong? |
| --- | --- | --- |
| `TestARecoveryJustAfterARestoredLossStaysWithTheClock` | Not alone: it takes its moment from the product's `ClockPasses`, though it bounds the wait, and tries five distances for one. With `TestARestoreOfLossesEndsBehindTheClock`, yes: that fails if the restore's wait is taken out (tried). | It presumed a fix in the recovery, and asked about a state that a finished restore no longer leaves. Neither test covers a recovery before the restore has ended, when the cluster is to be wiped anyway. |
| `TestAKeptUnsureValueKeepsItsMark` | Stricter about the marks: it has sure values too, a write, and a second restore. **Looser in one way:** it goes through whatever `Values` lists, so it passes if the restore drops every unsure value (tried), and it no longer calls `Get`. It should want 16 values, and `Get` one. | No. |
| `TestADrainAndASecondRecoveryHideNoLostUpdate` | Yes. The added drain shows that a second one keeps the holder's revision. | No. |
| `TestARebuildKeepsAnEpochThatBeganJustBeforeThePowerFailed` | Stricter. Its wait of 100 ms is as before, and the case without it is a new test that is expected to fail. The added event is what lets it want "new" to be sure, so nothing says that of an epoch's last event. | No. |
| `TestRestoredHeadsOutlastARestoredLoss` | Yes: it wants the loss, and after a trim all that it wanted before. | Yes: it wanted a head and no error where later events may be lost. But it did follow promise 119, whose words should now name that exception. |
| `TestARestoreNoticesThatAnOldBacklogIsHalfUploaded` | **No.** It wanted a refusal, and now wants a count. That is exact, and must be zero once all is uploaded, but it is read from a field: no test sees the command print the warning, and the exit status and the JSON are those of a whole archive. | It asked for more than promise 93, which is each shard "up to its last upload", and a refusal conflicts with `TestAnUploadTakesNothingThatExpiredSinceItsSnapshot`. So the change is right, but it is a report and a weaker sentence in the manual ("or more if uploads were behind"), and should be recorded as that. |
| `TestAFloorStaysAfterALossInFewerShards`, `TestAnArchiveFromBeforeTheUpgradeWithoutItsFirstPackLacksHeads` | Yes: the same input and assertions, without the mark of an expected failure. | No. |
| `TestALostClusterIsRestoredFromItsArchive` | Stricter: it still wants exit status 0, and now one line about the archive's end. It doesn't check the times in that. | No. |
| `TestAnUnsureCursorSaysResyncFirst`, `TestStateFromBeforeALossIsRefusedUntilItIsConfirmed` | Stricter: each only gains an assertion. | No. |
| `TestAQuotaFailsNoBackupWhicheverFloorItRaises` | As strict as it can be. It wants a count between the stream's just after the trim and its count at the end. Unless the quota trims again, those are equal, and it wants what it wanted before. (By reading.) | Yes: it compared the backup with the cluster at a later moment, and a quota may trim in between. |
| `TestAStreamWhoseDeletionWasRefusedIsListedAfterARecovery` | Stricter: it gains the mark and a conditional append. | No. |

Two points were mended after this review, and checked again by reading. `TestAKeptUnsureValueKeepsItsMark` now wants 16 values and gets one, so it is stricter in every way. The old assertion about the archive's backlog is back, as `TestAHalfUploadedBacklogCountsAsALoss`, which is expected to fail, and that bug is open again.
