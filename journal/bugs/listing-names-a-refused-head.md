# A listing named a head that a condition could not use

**Found by** an independent test of [the mark on a listed stream](listing-shows-unsure-events.md).

**How it showed.** After `recover`, a stream whose last record was an unsure deletion was listed with no mark. An append with its `last` as `if_last` was refused.

**Cause.** The listing looks past a deletion that removed nothing. The look-up of a head does not.

**Fix.** The listing takes such a deletion's offset, so the stream is marked, and has the cursor that a condition must name.

**Cost.** Such a stream is listed without a time.

**Test.** `TestAStreamWhoseDeletionWasRefusedIsListedAfterARecovery`.
