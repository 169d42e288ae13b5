# A repeat that was slow to commit kept a dead lease listed without a warning

**How it showed.** Seed 605 broke L1: a lease with a TTL of 1 s was listed without a warning, 3.9 s after a node had last heard it.

**Cause.** A registration that repeats an idempotency key renews the lease when it commits. This one had waited 2.6 s for that, and the writer took the commit for the time when it had heard the holder.

**Fix.** The TTL still runs from the commit, but the silence runs from the repeat's arrival, so look-ups warn.
A first attempt changed the checker instead, to count from the answer. An independent review showed that the guarantees count from the arrival, and that change was undone.
A second review found that the wait then aged the lease, so that it was not held with its crowd, and that a pause could count twice. The wait now counts as time in which the holder could not be heard. It also found that [a slow first registration](slow-registration-hides-a-silence.md) had the same gap.

**Tests.** `TestLookUpsWarnOfALeaseThatASlowRepeatKeeps`, `TestALeaseThatASlowRepeatRenewedIsHeldWithItsCrowd`, `TestAPauseBeforeASlowRepeatIsNotAddedToItsTTL`, and seed 605.
The first of them failed on 10 of 60 other seeds: the disks stalled before one follower had synced the first registration, so it was left behind, the epoch ended, and the repeat was rightly answered `INTERRUPTED`, which a client sends again. A wait of 100 ms hid those runs. The test now plays both. With no wait it takes `INTERRUPTED` only if the epoch ended for that reason, and asks all the rest even then. With the wait it asks for `OK`. Both pass on 31 seeds, and fail if the silence runs from the commit.
