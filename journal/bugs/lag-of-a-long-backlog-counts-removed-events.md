# The lag of a long backlog counted removed events

**Fixed.** When retention cuts into a backlog of more than a page, the writer counts the rest in the background.

**How it showed.** An independent check of every promise found [the wrong lag](groups-give-wrong-answers.md), and the developer who fixed that saw that this was left. With 20 events of 10 KiB left of 30, the lag was 30.

**Cause.** Events have no number within their stream, so only reading counts them, and the writer read one page.

**Cost.** Reading every such backlog at once would load a node most when its groups are furthest behind. So a node reads at most ten pages of 256 KiB a second for it, and the lag is too high until a stream's turn comes. If the writer changes first, that lasts until retention next cuts into the backlog.

**Test.** `TestTheLagOfALongBacklogLeavesOutWhatRetentionHasRemoved`.
