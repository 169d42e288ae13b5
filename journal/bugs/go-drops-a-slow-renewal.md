# Go lost a lock when every answer took over a third of its TTL

**Fixed.** A lease remembers the ids of up to four renewals that were taken back, and an acknowledgement of one still counts, from when it was sent (`clientcore/overdue.go`). Nothing is sent more often, or waited for.

**Found by** a check of [the packages](packages-drop-a-slow-renewal.md) behind a delaying proxy.

**How it showed.** A lock of 3 s was held with round trips of 0.9 s, and lost with 1.2 s. The holder ended it, so no two held it.

**Cause.** A try ends after the lease's interval, or a second if that is more, and its answer was then ignored. Answers within half the TTL are enough to keep the lease.

**What failed.** At first a lease remembered only the last attempt of a try that had timed out. That passed the unit test, but on real nodes a lease of 3 s was still at risk within 20 s in 7 of 10 runs, with round trips of 1.2 and 1.4 s. A slow link is suspected, so attempts are also taken back in mid-try, to go another way. With those too it was at risk in none of 20.

**Other ways.** Overlapping tries [choked Python](python-renewals-choke-after-a-stall.md). A longer timeout would put off the try that replaces a lost one.

**Cost.** A little memory while renewals go unanswered. With 60,000 leases of 10 s in one client and all nodes paused for 12 s, every lease was held again at the same two-second sample as without the fix. The process had 255 MB, against 226. After a pause of 5 s none was at risk.

**Test.** `TestARenewalCountsIfItIsAnsweredWithinHalfTheTTL`, and the four after it in `clientcore`.
