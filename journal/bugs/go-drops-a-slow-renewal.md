# Go loses a lock when every answer takes over 2.5 s

**Open.** Rank 213: If every round trip takes over about 2.5 s, whatever the TTL, the Go client and the commands take a lease to be at risk, and give up a lock. So they do if it takes over half the TTL, or 0.4 of it for the commands. No two hold the lock.

**What is left.** An independent test of the fix below lost a lock of 10 s with round trips of 2.7 s, and one of 30 s with 4 s. With 2 s both were held. So the fix gains nothing at the default TTL, and had been tried only at 3 s. a2e46cfa loses them too. By the code, a link that has been silent for 2.5 or 3 s is closed, so its late answers never come, and a new dial gets 3 s at most. The commands stop COMMAND at 0.74 of the TTL, which leaves a renewal 0.41.

**What could be done.** Let a dial's patience go on growing, and keep a link that has an overdue renewal. That was not tried, since those timers also decide how soon a dead node is left.

**Its rank.** [An independent review](../reviews/of-what-no-system-can-do.md) did not agree that this is a mere delay. The holder lives, a node answers every renewal well within the TTL, and the lease is lost, against promise 36. The fix that it saw is to part the two jobs of those timers. After 2.5 s of silence, dial another node as today, but keep the old link until its last renewal is half a TTL old, and let one dial go on for that long too. A dead node is then left as soon as now, and `overdue.go` already counts the late answer.

**What was mended.** With a short TTL, round trips of over a third of it no longer lose the lease. A lease remembers the ids of up to four renewals that were taken back, and an acknowledgement of one still counts, from when it was sent (`clientcore/overdue.go`). Nothing is sent more often, or waited for.

**Found by** a check of [the packages](packages-drop-a-slow-renewal.md) behind a delaying proxy.

**How it first showed.** A lock of 3 s was held with round trips of 0.9 s, and lost with 1.2 s. The holder ended it, so no two held it.

**The cause of that.** A try ends after the lease's interval, or a second if that is more, and its answer was then ignored. Answers within half the TTL are enough to keep the lease.

**What failed.** At first a lease remembered only the last attempt of a try that had timed out. That passed the unit test, but on real nodes a lease of 3 s was still at risk within 20 s in 7 of 10 runs, with round trips of 1.2 and 1.4 s. A slow link is suspected, so attempts are also taken back in mid-try, to go another way. With those too it was at risk in none of 20.

**Other ways.** Overlapping tries [choked Python](python-renewals-choke-after-a-stall.md). A longer timeout would put off the try that replaces a lost one.

**Cost.** A little memory while renewals go unanswered. With 60,000 leases of 10 s in one client and all nodes paused for 12 s, every lease was held again at the same two-second sample as without the fix. The process had 255 MB, against 226. After a pause of 5 s none was at risk.

**Test.** `TestALeaseIsHeldWithRoundTripsOfSeveralSeconds` is expected to fail. `TestARenewalCountsIfItIsAnsweredWithinHalfTheTTL` and those after it show what was mended.
