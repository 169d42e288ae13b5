# Through a tunnel, `backup` could copy another cluster and exit 0

**How it showed.** An independent review ran `backup` through a tunnel, beside a local cluster at the addresses that the far one advertises. The file had 1 event instead of 100. With nothing at that address, the command failed after 20 s, while every other command worked.

**Cause.** The command had a node make the backup over a second connection, to the node's advertised address. That skipped the session's check of the cluster's id, and its relays.

**Fix.** The node's backup is used only if its header comes within 3 s and names the session's cluster. Otherwise the session makes it. Always using the session would be simpler, but it takes a round trip for each shard in each of 32 rounds: about four minutes at 30 ms, by arithmetic.

**Later.** With [reading ahead](../backups-that-keep-up.md) the session always makes it. The second connection is gone, and its test with it. `TestABackupThroughATunnelIsOfItsOwnCluster`, in `client`, has the case.
