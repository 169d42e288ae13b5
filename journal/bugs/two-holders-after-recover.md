# After a loss, a lock whose TTL was over `--lock-ttl` had two holders

**Fixed.** No TTL is assumed. A shard that loses records grants no lock for 24 h, unless an operator states the longest TTL in use.

**How it showed.** An independent check of every promise took a lock for a minute, cut its holder off, lost two disks and ran `recover`. A second holder ran beside the first.

**Cause.** The command waited for the default TTL. No survivor knows the longest that the lost disks had granted.

**Fix.** [The shard is in doubt about its locks from its fork on.](../doubt-after-a-loss.md) That covers group members and names taken with `if_absent` too.

**Cost.** Without `--lock-ttl`, locks and groups are refused until `confirm-recovery` gets it. An operator who states too short a TTL can still cause two holders.

**Tests.** `TestNoLockIsGrantedAfterALossUntilItsTTLIsStated`, `TestLocksAreGrantedAgainOnceTheLongestTTLHasPassed` and `TestLocksAndValuesWaitForTheOperatorAfterARecovery`. The script's second `lock` is now refused, so its copy then confirms with the true TTL, and asks again.
