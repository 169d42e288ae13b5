# Groups whose members handled nothing could exhaust a node

**How it showed.** A review of [the bound on idle groups](idle-groups-exhaust-every-node.md) found it, and a story confirmed it. One registration took a group out of that bound.

**Cause.** A group with a member kept up to 4,096 streams in every shard. For a tenant's 256 groups, at a node that writes 85 shards, that is 89 million streams, or 53 GB.

**Fix.** A node's groups with members share 384 windows, which is about 940 MB, by the rule of `fairshare`: first among tenants, and then among a tenant's groups. Past its share a dispatcher ends its feed, as an idle one does, and the group's status says that its window is full.

**Cost.** Promises 68 and 79 conflict here, and 79 gives way, since a node that runs out of memory holds up every stream. A group that is alone is now held up at 393,216 unacknowledged streams on a node, or twice that without tokens, and sooner beside groups that are as far behind. The bound doesn't follow `--max-token-memory`. A new writer loads the saved backlogs whatever the bound, but those count towards the shard's state.

**Test.** `TestGroupsWhoseMembersHandleNothingShareABoundAndSkipNothing`.
