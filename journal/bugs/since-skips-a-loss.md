# A start at a time passed over a loss in silence

**Fixed.** The reader starts at the loss, unless a later event is too early as well, or the node says that the loss is older than the time.

**How it showed.** An independent test of recovery started a read, a watch and a group just before an acknowledged event that was then lost. None was told.

**Cause.** The search stepped over accepted losses, and gave the first surviving event that was late enough.

**Other ways.** A time for each loss in the map needs a new cluster version, and earlier losses would have none. The time of the shard's next event is no bound, since a caller may copy salvaged events back with their own times. So the node goes by when it first knew of the loss, and by the marks.

**Cost.** A start up to 30 s after a loss was accepted is told of it too, since a writer's clock may lead by that much. After the node restarts, that reaches to the next mark of retention. A node of a2e46cfa gives no bound, so there any start before the stream's next event is told.

**The tester's script** makes its group straight after `recover`, which is now refused until `confirm-recovery`. With that one command added, it passes, and so does its control.

**Tests.** `TestASearchByTimeAgreesWithAWholeRead`, `TestASearchByTimePassesOnlyALossThatIsOlder` and `TestALossSaysHowLateItsEventsCanHaveBeen`.

**An independent check of the adapted script** finds it as strict. It adds that one command, and its verdict is unchanged. It passes here. On a2e46cfa it breaks, for lack of the command. With that step allowed to fail, it shows the bug there, and its control passes on both. It no longer reads or watches before the confirmation, but passes too with that put off until just before the group.
