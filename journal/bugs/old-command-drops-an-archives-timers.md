# The command of 0.4.0 restored an archive without its timers

**Found by** an independent test of the operator's tools.

**How it showed.** `restore --from-archive` and `backup --from-archive` exited 0, and none of ten pending timers was left.

**Cause.** A snapshot named no cluster version, and a release passes over the sections and records that it doesn't know. Any later release's state would have gone the same way.

**Fix.** A snapshot has the cluster version, and a command that doesn't know it refuses. Releases up to 0.5.0 look at none. So from version 5 on, each snapshot also has a section that they fail to decode (`tripwire` in `archive/snapshot.go`).

**Not chosen.** To add that only where a shard has timers would miss those that are set between a snapshot and the end of the packs. Nothing in a snapshot stops 0.4.0 and lets 0.5.0 pass.

**Cost.** The command of 0.5.0 can't read the archive of an upgraded cluster either, and its error doesn't say why.

**Test.** `TestNoReleaseRestoresAnArchiveOfAVersionThatItDoesNotKnow`.
