# A loss that had been repaired was found again at the next start, and one more bad disk then stopped every shard

**How it showed.** An independent tester of [a fix](removed-log-directory.md) found it. A log file was removed under a running node, and was repaired, and status passed. Later all three nodes were killed, and another lost its disk. No shard served until `accept-loss`, though nothing was lost. That is within the fault model.

**Cause.** The first node reported its old loss again, which [now counts as a bad disk](damaged-tail-on-two-disks.md). It had written an empty sidecar for the missing file, and took that for an orphan. And only a start made the marker in `log/` again.

**Fix.** An empty sidecar without a file is removed in silence, and the marker is made when the damage is cleared.

**Test.** `TestALossThatWasMadeUpForIsNotFoundAgain`. With the tester's script the cluster now heals.

**Cost.** None.
