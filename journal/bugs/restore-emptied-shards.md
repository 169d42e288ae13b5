# A restore under `--max-bytes` reported success with whole shards empty

**How it showed.** A cluster at its limit was restored into one with the same flags. The first shards had no events, not even those from just before the backup.

**Cause.** The backup held one shard after another, and was restored in that order. To the limit, all of shard 0 was the oldest history.
A restore also splits batches, so the log grew past a limit that it had fitted.

**Fix.** A backup takes the shards side by side, in 32 rounds, each with the same share of every log. A restore finishes a round before it begins the next.
At the end it waits until the horizons stand still. It fails if a shard has lost its newest event, and warns if any has lost its oldest.

**Tests.** `TestARestoreUnderALimitKeepsEveryShardsNewestEvents` and `TestARestoreFailsIfALimitEmptiesAShard` (both slow).

**Cost.** A backup makes up to 32 more reads of each shard (13 s in all for 256 small shards on a busy machine), and a restore takes 3 s longer. The pages of a file are no longer in order of shard,
so an earlier build calls a new file damaged. Earlier files are still restored, in their own order and with the same check.

**Two more ways to the same end**, found by an independent review:

- The wait was 3 s by the clock. If the nodes stood still for that long, the restore succeeded, and the limit emptied a shard afterwards.
  It now needs three looks in a row at which no horizon has moved and no node says `trimming`, a new field of its status. It fails if a node says so for 60 looks while nothing moves.
  A token that is not an admin's gets no status, and has only the three looks. `TestARestoreWaitsForALimitThatIsSlowToAct` (slow) failed in four runs of five before.
- In rounds, a shard's end is fixed at the start of the whole backup. If retention passed that end meanwhile, nothing of the shard could be restored, and both commands succeeded.
  Such a shard now begins again, and the backup fails if it is still overtaken after three tries on its own. `TestABackupThatRetentionOvertakesHasTheNewestEvents` (slow) shows it.
