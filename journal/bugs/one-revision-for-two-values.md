# After a recovery, one revision named two values

**Fixed.** A value or saved cursor that an unsure record wrote gets a new revision at the fork: the last of the loss, which no write has had.

**How it showed.** An independent review had two callers create one key. A writer that was cut off numbered the first, and its successor acknowledged the second at the same offset. After `recover` from the old writer, the key had the first value under the second's revision. The second caller's `--if-revision` then replaced a value that it had never seen.

**Cause.** A revision is only an offset. Incarnations and the conditions of appends were guarded against this [already](unsure-tail-after-a-rebuild.md), and revisions came later.

**What remained.** The value itself [was served](recover-serves-a-refused-value.md), though its write may have been refused. Leaving it out would lose the acknowledged ones, which are far more common.

**Test.** `TestARevisionTakesNoUnsureValueForTheOneThatItNames`.
