# A restore saved its cursors one by one, so its test ran out of time on a busy disk

**How it showed.** `TestAnAdminCanRestoreAllTenantsCursors` failed in a run of CI on a crowded machine: the restore of a shard full of cursors took over its minute. It then failed twice more there, and twice at cded68c, and took 48 s as the load fell.

**Cause.** Each save waited for the sync of the one before.

**Fix.** Up to 32 are in flight. The test is unchanged.

**Cost.** None known. No independent review has seen this change.
