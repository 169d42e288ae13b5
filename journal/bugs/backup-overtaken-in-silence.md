# A backup that retention overtook lacked events that were retained when it began, and said nothing

**How it showed.** A slow backup under `--max-bytes` lost a shard's oldest events to the limit. It succeeded and counted the events that it had copied before the gap, which a restore leaves out. Neither command said so.

**Cause.** The file recorded that a horizon had risen, but nothing reported it. And a shard's horizon was first read only after the earlier shards had had a turn, so a rise before that left no trace.

**Fix.** Every shard's two ends are read before any copying. `backup`, `restore` and `restore --check` say how many shards were overtaken.
At first that was all. An independent review found that [promise 64](../../docs/contributing/promises.md) was still broken: the file appeared though it was not complete, and could replace one that was.
Now `backup` fails, and leaves FILE as it was. What it has copied is kept as `FILE.incomplete`, which can be restored, since a second try may be overtaken too.

That made a new bug. A horizon that follows the retention moves all the time, and with `--retention 10s` and steady appends 10 of 12 backups were overtaken, and so failed.
For a while `backup` then succeeded, with a warning, if the events had only aged. That broke promise 64 again, and [now it holds up retention](backup-lacks-events-that-age-out.md) instead.

**Tests.** `TestAnOvertakenBackupFailsAndReplacesNoCompleteOne`. `TestABackupThatRetentionOvertakesHasTheNewestEvents` (slow) now demands the restore's warning too.

**Cost.** A backup fails if `--max-bytes` moves a horizon past what it has yet to copy, even by records that are no events. On a busy cluster at its `--max-bytes` that may be every time.
