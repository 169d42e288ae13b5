# One tenant's leases kept every other tenant's new groups from getting any event

**How it showed.** An independent test of recent fixes registered 3,072 members of groups that didn't exist, all under one tenant's prefix. Another tenant's four new groups got no event in 30 s, and `status --check` passed.

**Cause.** A node looks for at most 1,024 groups that it doesn't know to exist, and that bound was one for all tenants. Since [the check of a member's rights](member-without-the-right-to-its-streams.md), each registration and renewal of a member had the node look for its group. Seats and look-ups of a lag could fill the bound before that too.

**Fix.** Such a group is charged to the tenant that last named it, by the rule of package `fairshare`, for all three kinds of request. A tenant can pass its share by deleting groups whose members it goes on renewing. It then adds no more, and the excess is not counted against the others.

**Cost.** One tenant can have a node look for 512 such groups, which is twice as many as it may define.

**Tests.** `TestATenantThatNamesManyMissingGroupsHoldsUpNoOthersGroup`, in all three ways, and `TestATenantThatRenewsMembersOfManyDeletedGroupsHoldsUpNoOthersGroup` failed before.
