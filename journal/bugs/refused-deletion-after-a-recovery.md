# A recovery erased a stream whose deletion had been refused

**Fixed.** An unsure deletion that has a condition removes nothing. A backup from data directories or an archive keeps its events, as unsure.

**How it showed.** An independent review had a writer that was cut off number `delete --if-last`. The other nodes went on, took another event, and refused the deletion. Their disks were then lost. After `recover` from the old writer, the stream's committed events were hidden, and then purged, though its disk had them all.

**Cause.** A shard applies its unsure records, since most were acknowledged. That was decided before any record could destroy earlier ones.

**Options.**

| option | why not |
| --- | --- |
| Apply no unsure trim or deletion. | After a restart up to half a minute of records is unsure, so acknowledged erasures would come back for no gain. One without a condition was asked for whatever else was written. |
| Undo the trim at the fork. | The state no longer has the trim that it replaced. |

So an acknowledged `delete --if-last` from just before the failure may have to be repeated. Readers meet the loss in its place.

The first option was [taken after all](recover-applies-unacknowledged-deletion.md).

A second review found three more places that obeyed such a deletion, and fixed each:

- A later trim's record repeated the deletion's start, and so applied both. It now also says what it asked for itself.
- A backup of the recovered cluster took the deletion for a floor, so a restore would leave the stream's events out.
- The list of streams lacked the stream.

**Tests.** `TestAnUnsureTrimDoesNotApplyTheRefusedDeletionBeforeIt`, `TestABackupTakesNoFloorFromADeletionThatWasRefused`, `TestAStreamWhoseDeletionWasRefusedIsListedAfterARecovery`, `TestARecoveryErasesNoStreamByADeletionThatWasRefused` and `TestADeletionThatMayHaveBeenRefusedLeavesItsEventsAsTheyWere`.
