# A backup that waited for one shard passed for complete, though others had been trimmed meanwhile

**How it showed.** An independent tester of the operator's tools found it. Under `--max-bytes`, some shards were down for 13 s as a backup began. It exited with 0, and had under 800 of another shard's 2,560 events, in 2 runs of 2.

**Cause.** It noted the shards' horizons one after another, and only after it had every shard's saved cursors.

**Fix.** It notes them first, and all at once.
An independent tester of the fix found that a backup then failed if over 16 shards were down for a moment, since a node lets only so many reads wait. The others now try again for 30 s (`TestABackupOutwaitsManyShardsThatAreDownAsItBegins`).

**Test.** `TestWhatIsTrimmedWhileABackupWaitsForTheCursorsHasOvertakenIt`. With the tester's script the backup now fails.

**Cost.** One more read and one more empty page for each shard. What is trimmed before that read still doesn't show: the command first looks for a node and asks for its hold, which can take 7 s while a node is silent.
