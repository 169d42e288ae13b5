# A start at a time delivered earlier events, if a writer's clock was slow

**Fixed.** Every start at a time keeps that time, in its cursors or its group's definition. `now` is a place, and keeps none.

**How it showed.** An independent test of the core began a read, a watch and a group at a time that had passed, but that a writer's clock had yet to reach. Another showed it with no fault, by appends that were stamped before the time and committed after the start.

**Cause.** [The time was kept](watch-since-delivers-earlier-events.md) only if it was ahead by the reader's clock, which says nothing of a writer's.

**Also.** A writer rounded twice, so an event's time could be a millisecond before its append began. A reader that had just started would now have left it out.

**Cost.** Such a cursor has about 26 more bytes, and one for each shard. Its time first had a format of its own, which a2e46cfa's programs and nodes would have refused. It now stands among the ids of histories, where they pass over it, and go on from the place alone. b18acb5 refuses it.

**Tests.** `TestAStartInThePastGivesNoEarlierEventOfASlowWriter` and `TestACursorWithATimeHasAFormatThatTheLastReleaseReads`.
