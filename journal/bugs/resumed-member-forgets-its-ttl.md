# A resumed member forgot its TTL, and lost its batch within `valid_ms`

**Fixed.** An independent test of groups joined over HTTP with a TTL of 60 s, and resumed as the manual says. `Acknowledge` promised 59 s, and another member began the same event after 10 s.

**Cause.** The lease kept its first TTL, which gave `valid_ms`. The timer that dismisses a silent caller took the new call's `ttl_ms`, or the default. `max_batches`, `max_events` and `max_bytes` fell back to their defaults too.

**Fix.** The TTL is the registration's, and bounds `valid_ms`. The limits that a caller gives are kept in its registration's metadata, and a resumption takes those that it leaves out from there.
Two leads of that test were mended with it, by reading. A resumption was refused with over twice `max_batches` in hand, which two lost answers bring about: the bound is now 2,000 for all, and beyond it the caller is told to join anew. And a gateway's leave deregistered a member that another node had since resumed, and had yet to save: it now looks at the term first.

**Cost.** One more look-up in a gateway's leave.

**Test.** `TestAResumedMemberKeepsAllThatItJoinedWith`.
