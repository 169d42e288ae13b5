# A slow spare was promoted and demoted for ever, so a dead voter stayed

**How it showed.** With one slow disk among the spares, a dead voter was never replaced or marked away, a drain never ended, and the map changed ten times a second.

**Cause.** Of four voters, the leader demoted the first that was failing, which could be the slow one that it had just promoted. It also chose a slow spare to mend the zones.

**Fix.** Voters are ranked by how unfit they are, and the worst goes first. A spare is promoted only if it would be fitter than that one.

**Tests.** `TestASlowSpareTakesTheVoteOfOneThatIsLeaving` and `TestASoundSpareMendsTheZonesThoughASlowOneComesFirst`.
A distant zone of two nodes now gets its vote back through the one that is not relieved, so the heuristic `slow-zone-keeps-vote` has a new story, with a zone of one.

**Cost.** None.
