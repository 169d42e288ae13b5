# A backup could succeed without events that outlived the retention while it copied

**How it showed.** [Promise 64](../../docs/contributing/promises.md) says that a backup has every retained event that was acknowledged before it began. One that outlived `--retention` before it was copied was missing. `backup` warned, wrote FILE, and exited with 0. With `--retention 10s` and steady appends, 8 of 10 backups were overtaken so.

**Cause.** A backup read each shard as any reader would, and no reader holds up retention. To [fail instead](backup-overtaken-in-silence.md) had saved no event.

**Fix.** A backup takes a **hold** before it notes the horizons, renews it every 5 s, and releases it (`client/hold.go`). That takes an admin of all names, as a backup does.
Holds are in the map, so they outlast any writer or leader (`shardmap/holds.go`). One lapses after 30 s of the map's age without a renewal, and one step more.
While there is any, records age out later by a quarter of the retention, or by ten minutes if that is more. `--max-bytes` pays no heed to it.
A backup that can get no hold within 5 s begins anyway, and goes on asking. One that is overtaken, for whatever reason, fails again and leaves `FILE.incomplete`.

**Tests.** `TestASlowBackupHasAnEventThatWasRetainedWhenItBegan` and `TestSteadyRetentionOvertakesNoBackupAndGoesOnAfterwards` (both slow) failed before. In the second, all nine backups were overtaken, and now none is, though the last outlasts the store's leader.
`TestAHoldKeepsRecordsUntilItIsReleasedOrLapses` and `TestHoldsAreBoundedAndLapseInAnIdleCluster` have the bounds.

**Changed tests.** `TestAnOvertakenBackupFailsAndReplacesNoCompleteOne` is again as it was before 5b97caf, and covers any cause. `TestABackupNeedsNoEventsThatHaveOutlivedTheRetention` is gone, since it demanded the bug.

**Cost.** Logs grow while a backup runs, by at most the time above, and a full disk waits so much longer for retention. Backups that overlap without a break count as one against that bound.
A backup waits for the epoch store at its start and its end, for up to 5 s each if that is down. The map, its commands and the admin request have new fields, so the peer protocol is at version 10. The Go client has `HoldRetention`.
