# `accept-loss` was advised, and rebuilt the epoch store, beside one that worked

**How it showed.** Two of three voters had been replaced. The third came back on an old disk while the new ones were out of reach, and empty machines stood at the retired addresses. Status said that the store was lost for good, and the command rebuilt it, though the new voters were in `--addr` and silent.

**Cause.** The node waited only for the members of its own map, and the command looked only at nodes that answered.

**Fix.** A node lists no loss, and rebuilds nothing, while an address is silent that its map has never had and that a `--join` list names: its own, or that of whoever answers at a member's address. Status and `accept-loss` say the same of a silent address in `--addr`. The command refuses at once for a silent member, where it used to time out, and it lists the members of the map that it would go on from.

**What can't be fixed.** Suppose that no list names any newer member, and that none can reach these nodes. Then every disk and message in reach is just as it would be if the two voters' disks had been lost on the day of the old copy. No rule can refuse the one and allow the other. Only the operator knows that the members have changed, which is why the command shows them.

**Tests.** `TestAnOldDiskRebuildsNothingWhileAListedNodeIsSilent` and `TestARebuildWaitsForEveryAddressAndShowsTheTokensFirst`.

**Cost.** An address in `--join` that never was a member holds up a rebuild, until something answers there or it is taken off the lists.
