# After `recover --above`, shards that had lost nothing forgot their heads

**Fixed.** A shard's base no longer moves past offsets that were only skipped.

**How it showed.** An independent test of the operator's tools recovered with `--above`, and waited out the retention. In shards that had served throughout, 20 of 20 finished streams could be begun again.

**Cause.** Skipped offsets are listed among the lost ones. `Base` passes each loss that the horizon has reached, since any stream's last event may have been in it. A skipped range has none.

**Fix.** `Base` leaves out a range that was wholly skipped. Commands use the base to drop epochs and volumes, so both releases must agree on it: each shard switches at its first report under cluster version 3, and keeps the base that it then has.

**Cost.** A flag in the map for each shard. Heads that were forgotten before the upgrade stay so.

**Tests.** `TestAHeadIsRememberedAcrossSkippedOffsets` and `TestAnUpgradeLowersNoBaseThatHasPassedASkip`. The script that found it now also runs `tideline confirm-recovery --yes`, without which [nothing ages out](recover-revives-a-short-retention.md).
