# A start at a time that was still ahead delivered earlier events

**Fixed.** Such a time goes into the reader's cursors, or the group's definition, and earlier events are left out.

**How it showed.** Independent tests of watches and of groups gave `watch --since` and `consume --from` a time 5 s ahead. Both got an event from before it.

**Cause.** The time became an offset at the start, and no offset stands for a time that is yet to come. A filter in the watch alone would not do: a client resumes by its cursor, which comes before `since`.

**Cost.** a2e46cfa ignores the time of a cursor or a group. A restore keeps a saved cursor's place but not its time.

**Tests.** `TestAStartThatIsStillAheadGivesNoEarlierEvent`.
