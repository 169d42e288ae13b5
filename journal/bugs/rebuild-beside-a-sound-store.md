# `accept-loss` was advised, and rebuilt the epoch store, beside one that worked

**Fixed.** Status no longer says that a quorum is lost for good, and advises nothing. An operator who runs `recover` all the same gets [a history of its own](../recovering-by-command.md), which no node or client takes for the sound one (`TestARecoveryBesideASoundStoreNeverPassesForIt`). The test passes unchanged. What follows is from before.

A node on an old disk, whose fellow voters have both been retired and have empty disks at their addresses, still advises a rebuild if it is cut off from every newer member and no list names one.

**How it showed.** Two of three voters had been replaced. The third came back on an old disk while the new ones were out of reach, and empty machines stood at the retired addresses. Status said that the store was lost for good, and the command rebuilt it, though the new voters were in `--addr` and silent.

**Cause.** The node waited only for the members of its own map, and the command looked only at nodes that answered.

**Fix.** A node lists no loss, and rebuilds nothing, while an address is silent that its map has never had and that a `--join` list names: its own, or that of whoever answers at a member's address. Status and `accept-loss` say the same of a silent address in `--addr`. The command refuses at once for a silent member, where it used to time out, and it lists the members of the map that it would go on from.

**After an independent review.** It happened with no partition too. A node asked for a newer map only from a peer that heard it, and it sends no heartbeats to members that it doesn't know. So it ignored their calls for ever, and a check from outside lost acknowledged appends to the advised rebuild.
A node now asks every such caller, and lists no loss while one is silent (`TestAnOldDiskHeedsTheCallsOfMembersThatItDoesNotKnow`).

**What can't be fixed.** Suppose that no list names any newer member, and that none can reach these nodes. Then every disk and message in reach is just as it would be if the two voters' disks had been lost on the day of the old copy. No rule can refuse the one and allow the other. Only the operator knows that the members have changed, which is why the command shows them.
A second look found no way round that. Keeping the retired addresses from being used again would not help, since the members that could refuse are the ones that are cut off, and an empty disk knows nothing of its address's past.
Status now says no more than the node knows: it lists the members of its map, and says that if there is any other, the store may be sound (`TestTheAdviceToRebuildSaysWhichMembersItAssumes`).
Making the operator name the lost voters would not help: status prints their addresses, and the disks there really are empty. `TestAnOldDiskThatIsCutOffFromAllNewerMembersRebuildsNothing` is expected to fail.

**Tests.** `TestAnOldDiskRebuildsNothingWhileAListedNodeIsSilent` and `TestARebuildWaitsForEveryAddressAndShowsTheTokensFirst`.

**Cost.** An address in `--join` that never was a member holds up a rebuild, until something answers there or it is taken off the lists. So does a caller that has died since, until the node that it called is restarted.
