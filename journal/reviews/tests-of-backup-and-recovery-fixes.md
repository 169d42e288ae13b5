# Review of the tests that the fixes to backups, restores and recoveries changed

I read each diff. I ran the tests of internal/backup, internal/salvage and internal/protocol/shardmap, which pass, and both adapted scripts on this build and on a2e46cfa. The other verdicts are from reading alone.

| test | verdict |
| --- | --- |
| `TestRestoreHidesNoGap`, `TestUnsureEventsAreGivenOnlyToThoseWhoAsk` | The old ones accepted a hole that read as whole. The new are stricter. Neither checks where a loss lands when shards are merged, and a real restore put it after the newest events. |
| `TestDamageIsNeverRestored`, `TestAGroupsProgressAndParkedEventsOutliveARestore`, `TestEveryBackupHasTheNewestVersion`, the backup in the test of rights | They follow format 4, and are as strict. |
| `TestAnOlderRestoreRefusesAStreamThatWasTrimmedWhileItWasCopied`, removed | Sound: every file now has a format that older restores refuse. |
| `TestANamespacesRetentionOvertakesABackup` | It no longer checks the mark for b18acb5's command. That command is now refused, which the test of the old client checks. |
| `TestABackupOutwaitsAShardThatHangsOnceItHasBegun`, and the fake nodes | As strict, and now through `Take`. It doesn't assert that the hang was reached. |
| `TestARestoreUnderALimitKeepsEveryShardsNewestEvents` | Stricter: dropped events now fail the command. |
| `TestAnUnsureTrimOrDeletionRemovesNothing`, `TestADeletionThatMayHaveBeenRefusedLeavesItsEventsAsUnsure` | The old ones demanded a removal on a guess. The new cover more cases. |
| `TestAnUnsureTrimDoesNotApplyTheRefusedDeletionBeforeIt` | Right, but weaker: the trim is now left out whole, so it no longer reaches the distrust of a repeated trim in `change.after`. |
| `fillToSalvage` | It now closes the epochs first, so its users no longer cover an acknowledged deletion in the open epoch. From a lone directory those events now come back as unsure. That is documented, and a unit test has it. |
| `TestARecoveryKeepsTheNamespacesAndTheRing` | Stricter: it checks before and after the confirmation. |
| The catastrophe, `TestNothingThatACopyDoesHarmsTheOriginalsArchive` | They add the operator's new step, without which nothing would be dropped. As strict. |
| Mutant 21c | The same edit, where the code now is. |
| Promise 64 | Stronger. |
| The script for heads after `recover --above` | It only adds `confirm-recovery --yes`. It passes. With that step allowed to fail, a2e46cfa begins 19 of 19 streams again. |
| The script for a watcher after a mistaken recovery | It only adds a wait for three voters. It passes, and still fails on a2e46cfa. |

## Review of the test of a quota's trim during a backup

`TestWhatIsTrimmedDuringABackupLeavesNoGapAndWhatWasDeletedStaysSo` was changed by "backup: expect exactly the events that a quota kept".

**The old test was wrong.** It allowed half of 64 events, which no promise says. The docs say that a trim goes down to about fifteen sixteenths of the quota and rounds towards keeping, and that leaves 33. On the present code it waited its whole minute, and failed with "ring has 33 events, want 1 to 32".

**The new one is stricter.** It takes its bound from the quota and the counted bytes, fails if the trim never comes, and wants the restored stream to have exactly as many events as the old cluster kept, where any from 1 to 32 passed. An empty stream still fails, and the checks of order and of the other streams are unchanged. It passed 20 runs of 20.

Neither version notices a quota that trims too much but leaves one event. That is not this test's subject.
