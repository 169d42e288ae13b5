# Idle groups exhausted every node

**Fixed.** A node's groups without members share 32,768 streams, and each has four in a shard in any case. Past that a dispatcher ends its feed, and leaves the events in the log until there is a member.

**How it showed.** An independent stress test found it. 250 groups and 45,000 tiny events took all three nodes past 3.5 GB. The same load now peaks at 69 MiB.

**Cause.** Each group kept about 600 bytes for each of up to 4,096 streams in every shard, and an inbox, only to know its lag.

**Cost.** Such a group's lag may be a lower bound, shown with `+`. Groups with members have [a far larger bound](groups-with-members-hold-uncharged-memory.md).

**Test.** `TestGroupsWithoutMembersShareABoundAndSkipNothing`.
