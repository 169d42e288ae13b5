# The audit failed its own check, by a lie about a lease that nobody held

**How it showed.** One run with `-tls` kept every promise, and then said "L2 misses: a lease expires under its holder".

**Cause.** That lie takes an expiry, and has its holder let go an hour later. In that record it took a lease whose registration had timed out, and was stored all the same. Nobody holds such a lease, so L2 rightly found nothing.

**Fix.** The lie takes a lease whose registration was acknowledged (`holderLie` in `audit/tamper.go`). L2 is unchanged, and now catches it in that record.

**Test.** `TestTheLieAboutAHolderIsToldOfALeaseThatHadOne` failed before.

**Cost.** None.
