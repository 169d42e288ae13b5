# Three wrong answers about groups

**Fixed.** When a namespace's floor passes a stream's first unread event, the writer reads what is left. `group create` says if the group existed. `POST /v1/update-group` is refused without `park_after`. Over gRPC none is the same as 0, and refusing that would break every program that turns parking off.

**How it showed.** An independent check of every promise found a lag of 10 with no event left, "created" said of an existing group, and parking turned off by an empty update.

**Cause.** The lag followed only the shard's horizon. The others were omissions.

**Cost.** One page read for each such stream. [A long backlog](lag-of-a-long-backlog-counts-removed-events.md) was mended later.

**Test.** `TestAGroupsLagLeavesOutWhatRetentionHasRemoved`, `TestOnlyTheFirstCreationOfAGroupSaysThatItMadeIt`, `TestAnUpdateOfAGroupMustSayWhenToPark`. Two gaps for one recovery were also reported once, which `TestARecoveryIsOneGap` doesn't show.
