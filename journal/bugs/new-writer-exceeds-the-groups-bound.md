# A node that takes over shards holds more of its groups' streams than their bound

**Open.** Rank 188: A node that takes over shards loads all that their groups are behind in, whatever its bound. With hundreds of stuck groups that takes gigabytes. Stop their members, or reset them.

**How it showed.** An independent test of the fixes found 3.2 GB of such streams on one node, against a bound of 0.94.

**Cause.** A dispatcher needs all of its saved backlogs, and the bound only keeps it from adding more. To leave some groups without one would stop them for as long as the others are stuck. No fix was tried.

**Test.** `TestAWriterThatTakesOverKeepsItsGroupsWithinTheirBound` is expected to fail.
