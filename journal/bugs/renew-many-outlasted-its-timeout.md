# `RenewMany` took 30 s at a node that had yet to join, whatever its timeout

**How it showed.** An independent tester found it. At a wiped node, a call with a `timeout_ms` of 500 took 30 s, which is longer than many leases.

**Cause.** The timeout began only once the gateway had its routes.

**Fix.** It begins with the call.

**Test.** `TestRenewManyKeepsToItsTimeoutAtANodeWithoutRoutes`. The tester's call now takes 0.5 s.

**Cost.** None known.
