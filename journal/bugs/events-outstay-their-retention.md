# Events stayed three sixteenths beyond their retention, where an eighth is promised

**How it showed.** An independent check of every promise read an event after 133 s, with a retention of 112 s.

**Cause.** The gap between marks, the step that doesn't count, and the slack for cursors, which was rounded up to a step, were each a sixteenth. Each step also waited for the leader's next round of duties.

**Fix.** From cluster version 3 a step is a sixty-fourth, and is proposed as soon as it is due. Shorter steps alone made a retention of 20 s later than before, since those waits added up. The same check now gives 126.4 s. [Short retentions still run over](short-retention-is-outstayed.md).

**Cost.** Up to four times as many small Raft entries, if some retention is under half an hour: at most four a second.

**Test.** `TestNoEventOutstaysItsRetentionByMoreThanAnEighth`, and `TestAnUpgradeThatShortensTheStepDropsNothingEarly`.
