# A start at a time delivered earlier events, if a writer's clock was slow

**Fixed.** Every start at a time keeps that time, in its cursors or its group's definition. `now` is a place, and keeps none.

**How it showed.** An independent test of the core began a read, a watch and a group at a time that had passed, but that a writer's clock had yet to reach.

**Cause.** [The time was kept](watch-since-delivers-earlier-events.md) only if it was ahead by the reader's clock, which says nothing of a writer's.

**Also.** A writer rounded twice, so an event's time could be a millisecond before its append began. A reader that had just started would now have left it out.

**Cost.** A program built with a2e46cfa refuses a cursor with a time. So do that release's nodes, and therefore a past time is kept only from cluster version 3.

**Test.** `TestAStartInThePastGivesNoEarlierEventOfASlowWriter`.
