# Leases that one tool had updated counted as one client, so a rack outage evicted them all

**How it showed.** An independent tester of the registry found it. Thirty Go clients held a lease each, and a tool set metadata on all of them. After a rolling restart their rack was out for 18 s, and all thirty lost their leases. So did fourteen holders of one token, of which seven had replaced registrations made with an older token.

**Cause.** The table took a registration's holder from its latest record, which was the update. The next writer then saw one client, and so no crowd. The tenant was wrong in the same way: it was the token that pays for the entry, which changes when another enlarges it, and doesn't when another replaces it. By reading we also found that a writer that turned a tenant's renewals away held only the leases that this tenant had registered, and not those that it renews.

**Fix.** A registration keeps the producer and the family that registered it, apart from who pays (`registry/table.go`). A lease is also held for the backlog of the family that last renewed it.

**Cost.** An update's record now does something else to the replicated state: it leaves the holder as it was. A checkpoint has one more list, of the registrations whose family is not their payer. A registration in an older checkpoint keeps the holder and the tenant that it had there, until it is replaced. A new writer learns which family renews a lease only from its first renewal.

**Tests.** `TestALeaseBelongsToWhoeverRegisteredIt`, `TestARackKeepsItsLeasesThoughOneToolHasUpdatedThemAll` and `TestALeaseIsHeldForTheBacklogOfTheTokenThatRenewsIt`.
