# An independent review of pipelines that wait, of subscriptions that take turns, and of a watch's pulse

It covered 2a0bb03, 63ad3a8 and fdfe9f3.

**Found.** [Three faults in the wait](../bugs/waiting-pipelines-took-the-room.md), which are fixed. [A new watch can be silent behind a crowd](../bugs/new-watch-silent-behind-a-crowd.md), which is open.

**What held.**

- With a gateway in memory, a waiting pipeline's pulses were at most 75 ms apart. It ended at once when the node began to stop, and gave back its share of the 32 MiB.
- By reading: one goroutine starts a pipeline's appends, so the wait keeps their order. No cancellation passes its subscription, and a request that is both is handled as a cancellation. Lines and places are deleted once they are empty.
- By reading: a `PROGRESS` that is no longer withheld states the same staleness as before.
- A session is closed if its cancellations find no room. limits.md said so at ad4b8b0, and its watches resume, so that breaks no promise.

**Still so.** A dead shard that seems within reach holds up a pipeline's other shards for up to 10 s. Appends that come in a stall's first 500 ms are all let in, so enough pipelines can still take a token's bytes for requests then. Renewals in messages of up to 32 KiB need none of those. We didn't try [an admin's cursors](../bugs/admins-cursors-take-all-the-room.md): room of their own would raise the bound on a checkpoint.

**Tests that were changed.** Three lost their mark of a known bug, and nothing else. `TestAWriterThatIsBrieflySlowCostsAFullPipelineOnlyTime` passes by the larger allowance alone. `TestAPipelineWaitsForAWriterThatIsSlowButNotForOneThatIsDead` covers the cause, with more appends and a longer stall: its three slow cases fail without the wait, and it passes with the old allowance.
