# Two nodes that came back at each other's addresses waited for ever

**Fixed.** One member of a cycle first gives up its old address.

**How it showed.** An independent test of the operator's tools stopped five nodes, and started the two that don't vote at each other's addresses. After 60 s, at most 3 of 16 shards served.

**Cause.** `Readdress` needs a free address, so each waited for the other. All addresses change at once only if the store has no quorum.

**Fix.** A member that is asked for a move follows the chain of who holds the wanted address, and where that one now answers. If the chain comes back, the member with the lowest id is moved to a name without a port, at which nothing can be reached or heeded. The others then move one by one, and it moves last.

One command for the whole cycle was the other option. It would need a cluster version, and a cluster in this state can't finish its upgrade.

**Cost.** For a moment, status may show a member as `moving-ID`.

**Tests.** `TestMembersExchangeAddressesWhileTheStoreWorks` has cycles of two to four, at cluster versions 2 and 3.
