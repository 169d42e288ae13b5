# A leader that gave way kept distant voters from electing another

**Found by** a story of a slow node beside a standby region.

**How it showed.** With over 50 ms between the voters, a leader became slow. The epoch store then had no leader for as long as that lasted, and no shard could fail over.

**Cause.** Nobody counts a leader that gives way, but Raft still sent its heartbeats every 50 ms. Each turned a voter that awaited pre-votes back into a follower, before any could arrive.

**Fix.** While it awaits them, a voter drops the heartbeats of a leader that gives way (`epochstore/campaign.go`). To lose a message is always safe. Having that leader stop would not work beside one of an older release.

**Cost.** None.

**Test.** `TestALeaderThatGivesWayIsReplacedThoughTheVotersAreFarApart`.
