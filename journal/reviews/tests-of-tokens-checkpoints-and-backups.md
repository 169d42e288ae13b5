# Review of changed tests of tokens, backups and old epochs

Each was compared with its version at a2e46cfa, and passes at e95965ad. Faults were put in with the go command's `-overlay`.

| test | was the old one wrong? | is the new one as strict? |
| --- | --- | --- |
| `TestTokensFromTheCommandLine` | Yes. It had a token revoke itself and keep its descendants, by which a thief could hide its own. | Stricter: it expects that refusal, and that the descendant ends. test/revoke_test.go still has a `keep` that succeeds. |
| `TestATokenExpiresAndNoneThatItMadeGoesOn` | It required that an expiring token can make a lasting one, which defeats the expiry. | As strict for the maker. Its last check shows little, since the child is given half its maker's life, and ends by its own date. `TestATokenMakesNoneThatOutlastsIt` has the real rule. It no longer checks that a lasting child from before the upgrade outlives its maker, which the changelog still promises. |
| `TestOneCheckpointIsEnoughToReadForgottenEpochs` | No, but its read shows less now that logs can tell the epochs. | It adds a direct check of each checkpoint, and fails with mutant 6c. The read itself may now succeed from the logs alone. |
| `TestAnUnsureTrimDoesNotApplyTheRefusedDeletionBeforeIt` | Yes. It let a trim that may never have been committed remove an acknowledged event. | Yes: it still expects an exact list. It fails if `IsVoid` is always false. |
| `TestABackupOutwaitsAShardThatHangsOnceItHasBegun` | No, but it called steps that are gone. | Stricter, since it runs all of `Take`. Both cases fail without `stalledPatience`, each in its own step. |
| forks_slow_test.go | No. | The same. `acceptUntilServed` moved unchanged to losses_test.go. Run with `-tags slow`. |
| test/released/backup_test.go | No. | The same. The command moved into a helper, and no check changed. |
