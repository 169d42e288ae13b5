# A second deleted stream was skipped in silence

**Fixed.** Every gap makes a new notice.

**How it showed.** An independent test of groups found it. After one deleted stream's gap, three older events of another were purged with no resync.

**Cause.** As for [the first of its kind](group-skips-events-with-no-gap.md).

**Cost.** More resyncs.

**Test.** `TestAGroupIsToldOfAGapThatLiesBeforeAnEarlierOne`.
