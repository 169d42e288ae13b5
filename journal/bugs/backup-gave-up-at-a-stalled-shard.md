# A backup failed at once if a shard stalled while its token's other reads waited

**How it showed.** An independent tester suspected it, and a test showed it. A shard answered no read for 5 s, and 100 other reads of the same token waited for it. A backup that was under way ended with "too many calls are waiting for it already".

**Cause.** A node lets only so many of a token's reads wait for stalled shards. A backup [tried again](backup-trimmed-while-it-waited.md) only in its first step, and not for the saved cursors or the events.

**Fix.** Each of its reads tries again for 30 s.

**Test.** `TestABackupOutwaitsAShardThatHangsOnceItHasBegun`.

**Cost.** If the shard stays down, such a backup takes that much longer to fail.
