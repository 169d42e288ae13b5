# Go loses a lock when every answer takes over a third of its TTL

**Open.** Rank 213: If every renewal takes over a third of the TTL, and over a second, the Go client and the commands take the lease to be at risk, and give up a lock. Use a TTL of over three times the slowest round trip.

**How it shows.** Found while checking [the packages](packages-drop-a-slow-renewal.md) behind a delaying proxy. A lock of 3 s was held with round trips of 0.9 s, and lost with 1.2 s. The holder ends it, so no two hold it.

**Cause.** A try ends after the lease's interval, or a second if that is more (`clientcore/lease.go`), and its answer is then ignored. Answers within half the TTL would be enough to keep the lease.

**What could be done.** Keep a try that has timed out listening beside the next, as TypeScript does. In Python that [choked a busy process](python-renewals-choke-after-a-stall.md). A longer timeout alone would put off the new try that replaces a lost one.

**What was tried.** Nothing yet.

**Test.** `TestARenewalCountsIfItIsAnsweredWithinHalfTheTTL` is expected to fail.
