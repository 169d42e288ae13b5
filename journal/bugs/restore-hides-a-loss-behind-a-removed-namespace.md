# A restore hid a loss behind the floor of a removed namespace

**Found by** an independent test of the backup fixes. It came from [one of them](restore-puts-heads-behind-an-old-loss.md).

**How it showed.** A nested namespace's events had expired past a loss, and the namespace was removed. After a restore, streams around it that had lost events read without `DATA_LOSS`. If one of them had an event before the loss, unrelated streams that were trimmed past it met it again.

**Cause.** The removed namespace's floor goes to the one around it. The lowest was to count, but a backup left out floors at 0. And one early event had all that followed the loss written before it.

**Fix.** A floor that the backup doesn't name counts as 0. A backup names a floor at 0 that is nested in a risen one, for the reverse case. An early event brings forward only its own trim and floor.

**Cost.** None.

**Tests.** `TestARemovedNamespaceHidesNoLossInARestore` and `TestAnEventBeforeALossBringsOnlyItsOwnRemovalForward`.
