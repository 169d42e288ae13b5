# After `archive finish`, no member could join a group

**Fixed.** An independent check of clients' records saw new members refused, and old ones once their leases had ended. The manual says that groups go on.

**Cause.** A new member sends a write that is always refused, to overtake any reset that had found no members. A finished archive turned it away before that, as it does all writes but the registry's.

**Fix.** A write that only confirms is let through, which also mends clients of 0.5.0. To skip it in the client would let a late reset pass once writes had resumed. `Consume` now also waits, in place of returning, if a full shard has no room for it to join again.

**Cost.** None.

**Test.** `TestAMemberCanJoinWhileTheArchiveIsFinished`.
