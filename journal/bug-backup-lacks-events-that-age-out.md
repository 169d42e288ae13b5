# A backup can succeed without events that outlive the retention while it copies

**Open.**

**How it shows.** [Promise 64](../docs/promises.md) says that a backup has every retained event that was acknowledged before it began. One that outlives `--retention` before it is copied is missing. `backup` warns, writes FILE, and exits with 0. With `--retention 10s` and steady appends, 8 of 10 backups were overtaken so.

**Cause.** A backup reads each shard as any reader would, and no reader holds up retention.

**What was tried.** In 312d453 [an overtaken backup failed](bug-backup-overtaken-in-silence.md). That saved no event, and 10 of 12 backups failed under steady retention, so since 5b97caf one succeeds if the events only aged. To hold up retention for a backup has not been tried. It would need a bound, or a slow reader could fill the disks.

**Test.** `TestASlowBackupHasAnEventThatWasRetainedWhenItBegan`, in `backup` (slow), is expected to fail.
