# A gRPC member that gave up joining held streams for a whole TTL

**Fixed.** A member whose call is cancelled before its first `Acknowledge` is dismissed at once.

**How it showed.** Python's own tests of members hung once or twice on a busy machine, and left no trace. This cause was found by reading, and it was not shown to be theirs. Those tests use a TTL of 600 s.

**Cause.** A package gives up a join that has taken a second if the client has meanwhile left that node. The node may have registered the member by then. The caller never learns its name, so it can't leave, and the gateway let the lease run out, as it must for a caller that may be at work. The group's streams waited for that long.

**The fix.** A caller may work only for the `valid_ms` of an answered `Acknowledge`, so one that has sent none is at work on nothing. The dismissal is the one for a silent caller, which loses against a member that has been resumed elsewhere.

**Test.** `TestAMemberWhoseCallIsCancelledBeforeItHasAcknowledgedHoldsNoStream`.
