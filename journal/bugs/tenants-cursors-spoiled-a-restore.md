# One tenant's saved cursors made every restore with a token fail

**How it showed.** One tenant filled its share of a shard with cursors, and another saved three. The restore failed at its very end, and would have every time.

**Cause.** A restore saves all the cursors with one token, and a token may hold only half of a shard's room.

**Fix.** The saved cursors of an admin over all names may take all of it, as those saved with `--certs` already could. With a lesser token, the error says which to use.

**Test.** `TestAnAdminCanRestoreAllTenantsCursors` (slow).

**Cost.** Such an admin can fill a shard with cursors. Restored cursors count against no tenant's share until they grow.
