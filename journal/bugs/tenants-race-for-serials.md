# An admin of a prefix could make another's new tokens try again

**How it showed.** The author of [an earlier fix](race-for-serials.md) found it. Two tenants chose the same serial, and the later creation did nothing. Its client tried again with the next, and could lose again.

**Cause.** The client chose the serial, since the hash that it sent covered it. That serial also kept a late repeat from reviving a revoked token.

**Fix.** From cluster version 3, an admin of a prefix hashes its new token without the serial, which is given when the command is applied. Each maker records the last serial that it made, and a repeat that asks for no later one does nothing. So only a token's own creations can overtake each other.

**Cost.** Two more fields for each such token in the map. If two different admins of a prefix create one name at once, the loser ends as unknown, at its timeout, where it used to be refused. Older clients still race.

**Tests.** `TestATenantsNewTokenIsMadeThoughAnothersOvertakesIt`, whose request now has the new form, and `TestACreationThatTakesAnySerialIsMadeOnlyOnce`.
