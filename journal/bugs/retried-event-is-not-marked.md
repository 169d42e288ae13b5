# A retried event was not marked

**Fixed.** The event itself has the mark, in every client and in `--json`. COMMAND also gets `TIDELINE_WAS_PARKED`.

**How it showed.** An independent test of groups found it. COMMAND got a retried event out of order, with the line and environment of any other.

**Cause.** Only the batch had the mark, which neither COMMAND nor a handler in Go or Python sees.

**Cost.** None.

**Test.** `TestARetriedEventIsMarked`.
