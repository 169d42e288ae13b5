# A restore took a drill's history for the original's

**Fixed.** After an unclaimed restart, or with two histories in the bucket, `restore` wants `--era`. In the first case `--check` counts the newest era's events and then fails, and `backup --from-archive` fails and leaves them in `FILE.era-ID`.

**Found by** an independent review of the docs and the journal.

**How it showed.** The manual admitted it, and a check of the promises showed it. A stream that only the drill had deleted was missing from a restore that exited 0.

**Cause.** A copy was taken for a restart unless the original had visibly gone on, and a claim outranked even that.

**Cost.** A restore after an ordinary restart that nobody claimed asks a question.

**Tests.** `TestARestoreDoesNotGuessWhetherAnEraIsADrills`.
