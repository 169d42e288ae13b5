# A member got a stream's next event before any word of its expired deletion

**Open.** Rank 163: If retention or a quota removes a stream's deletion before a group has handled it, a member can get that stream's next event with neither the deletion nor a notice of the gap before it. Only the simulator has shown that.

**Found by** the simulator, seed 945024982, which fails alike at 242724a3.

**How it showed.** The group was behind, with a full window of six streams, and its shard had changed writers 1.6 s before. The deletion at offset 1,365 was below its namespace's floor. A member was given the event at 1,386, while the committed progress had no notice that covered the deletion.

**Cause.** Not traced. The run ends at the failure, so it doesn't show whether a notice would have followed. Nor is it ruled out that the checker is wrong.

**What was tried.** No fix.

**Test.** `TestAMemberHearsOfADeletionBeforeTheStreamsNextEvent` plays the seed, and is expected to fail.
