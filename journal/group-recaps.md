# Recaps: a handled event comes again only if its member's lease has ended

**The problem.** A writer commits acknowledgements about 200 ms after it gets them, and they are lost with it. A member hid that by skipping what it had handled in the last three sweeps. That failed three ways: [under a backlog](bugs/failover-repeats-events-of-a-busy-member.md), 24 of 600 events; [beside a join](bugs/join-in-a-failover-repeats-events.md), 17 of 40; and [for a retried event](bugs/failover-repeats-a-retried-event.md).

**Options.** Only the last was built.

- A longer memory. Any time is a guess, and it doesn't help a newcomer.
- The writer announces one committed offset for each shard. One failing stream would hold that back, and the member's memory would grow without bound.
- The member recaps each stream by name: before it answers a barrier or a recall, and once the stream is idle. The writer passes those events, and answers once its committed progress says the same. Only then does the member forget.

**Details.** A writer passes only recapped events that it has read. To jump to the offset could hide a gap whose notice was lost with the last writer. A run says whether its writer answers recaps, so a member of an older node forgets by time, and no cluster version is needed. A writer keeps 16,384 recaps that are ahead of its feed, for each group and shard. Beyond that a moved stream may repeat events.

**Wrong turns.** The first version settled a roster while a recap was only in memory, so a second failover lost it. The simulator found that, with seed 322. The first story for the backlog passed without the fix, since the new writer sent the repeat first. The window has to be filled by another shard's events.
