# A clean leave repeated events, if a dead member's streams filled the new writer's window

**Fixed.** On the way to a recap, a writer's window is twice as wide. [Some is left](leave-beside-a-busy-members-death-repeats-events.md).

**How it showed.** An independent test of the core suspected it, and saw 55 repeats after a leave with a full window. In 240 simulated leaves with small windows, 21 repeated events. In each of those another member had died together with the writer.

**Cause.** The old writer had gone on by acknowledgements that were lost with it. The new one lacked the dead member's, so its window was full before it reached the leaver's last events. Their recaps stayed in memory until that member's TTL, the leave gave up after 6 s, and the next change of writer forgot them. That broke promise 78.

**Cost.** After a failover a group may have up to 8,192 waiting streams in a shard, within its share of the node.

**Test.** `TestALeaveRepeatsNothingThoughADeadMembersStreamsFillTheWindow`.
