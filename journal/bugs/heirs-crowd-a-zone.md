# Under `--max-bytes`, a removal could leave a shard's homes in too few zones for good

An independent review found this in the fix for [bytes that were no history](every-byte-was-history.md), in 27 of 200 random series of 30 changes of members.

**Cause.** When a member that is away is removed or drained, a temporary home becomes its heir. That was chosen among the members that were present, so it may share a zone with another home.
Without a limit, the evening out that follows mends that. With one, nothing did, and the shard stayed in two zones of three after all members were back.

**Fix.** Under a limit, a home also moves if that adds a zone. `TestHomesStayDistinctCompleteAndSpreadThroughAnyChanges` shows it, with and without a limit.

**Cost.** Such a move copies the shard's history once more, and the node that gains it keeps less, as after any removal.
