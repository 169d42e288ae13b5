# A claim on a copy destroyed the running original's events

**Fixed.** The copy deletes neither the original's objects nor what the two share: see [the decision](../other-histories-in-the-archive.md).

**How it showed.** An independent test of the archive claimed the archive in a drill. The original then read 100 of its 200 events.

**Cause.** A claim covered every other era.

**Cost.** A drill's objects stay until they are discarded. A claim within 90 minutes of a restart takes effect only then.

**Tests.** `TestAClaimOnACopyDeletesNothingThatTheOriginalNeeds`, mutant A4e, and `lab/model/eras`, in which either cluster may now claim. `TestNothingThatACopyDoesHarmsTheOriginalsArchive` wanted a claim to delete the copy's objects. It now wants them to outlive the claim, and not the discard.
