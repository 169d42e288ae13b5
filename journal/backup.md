# Backup: copy the events, not the disks

**The problem.** After a restore, the log has a different future from the one that clients saw. A cursor from the old
future must never be taken for a place in the new one, and the same goes for an incarnation used as a fencing token.

**Options.** Only the last was built, so only it has numbers.

1. *Copy the data directories.* Fast, but they hold the cluster's id, which is all that a cursor is checked against. They
   are also exactly the old disks that rule 8 distrusts, and a backup would need a quorum of them.
2. *Copy the records, and found a cluster with them in place.* Offsets and incarnations would survive. But it needs a
   second way to found a cluster, inside the protocol, and the gain is false: the old cluster went on issuing cursors
   and tokens after the backup, so neither could be trusted anyway.
3. *Read as a client, and append as a client.* The protocol gains one look-up, which lists saved cursors. The new cluster
   draws its own id, so old cursors are refused by a check that was already there, and a restore inherits retries
   without duplicates.

**Measured.** Five nodes and 256 shards, on a machine with a load average near 100, so the times are rough.
223,077 events (73 MiB) took 1.9 s to back up and 3.2 s to restore. With a node killed during the restore it took 2.9 s.
Backups of both restored clusters held the same streams and payloads in the same order as the original, by SHA-256.

**What needed thought.**

- *Saved cursors* are read before any event, so none points past the end. Each moves to just after the new copy of the last
  event that it had passed, so it still works as an `if_last`.
- *Retention can overtake a backup* in the middle of a shard. Failing could mean that a busy cluster never gets one. Going
  on would restore old events, a silent gap, and then newer ones. So each page carries the horizon, and the restore, which
  has verified the whole file first, skips whatever lies below a shard's last one.
- *A cursor behind a gap* was dropped and listed, since moving it would turn "you missed some" into "you missed none". Dropping it hid as much, so it now [says resync first](bugs/restored-cursors.md).

**Not solved.** Shards are copied a page at a time through one node, so a backup runs at
the speed of one reader.
