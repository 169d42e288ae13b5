# An independent review of the fixes to security and limits

**Attacked.** The charge for unread errors, the turns on a forwarding channel, the order of TLS handshakes, the queues' prices, revocation at a node that is behind, the race for serials, DNS, dials, the unit, and an admin's cursors. Thirteen of the earlier reproductions were run again, and passed.

**Found, and fixed.**
- A stranger could still hold 250 KiB for each 1 KiB that it was charged: [calls that had ended](../bugs/ended-calls-uncharged.md).
- Turns of one message let large requests [starve another tenant's small ones](../bugs/forwarded-flood.md).
- Strangers that sent their handshakes byte by byte [shut out all others](../bugs/crowd-of-tls-callers.md).
- Queues counted [short elements](../bugs/short-elements-uncharged.md) at a twelfth of what they hold.
- A revoked token could [read a later event](../bugs/revoked-token-reads-later-events.md). A check from outside found that one.

**Found, and fixed later.** A revoked token can [write at a writer that could not be replaced](../bugs/revoked-token-at-a-stranded-writer.md).

**What held.** By reading: no honest renewal or read comes near 1 KiB, since it has at most two names and an address, and metadata is filtered by the client. A drain or removal that is ignored is not reported as done, since the client waits to see it in the status. Only an admin over all names gets the exception for cursors, and a tenant that enlarges a restored one pays for all of it. By running: the fuzzers of DNS and of a cluster, and nodes under the unit's filter. The expected failure of a crowd of subscriptions counts, and doesn't time, and held 20 times of 20.

**Changed tests.** `TestNewRequestsLeaveAThirdMemberThatIsNoLongerNeeded` makes the same comparison through the new queue. The helpers in `zone_test.go` and `secure_test.go` were only split. Mutants 12a and 12c break the same rules as before, and both are caught.

**Doubts.** A pipeline that is still open may buffer 256 KiB, and is charged 32. A connection keeps a buffer as large as its longest headers, up to 128 KiB, which only the limit on connections bounds.
