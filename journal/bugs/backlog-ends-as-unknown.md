# After a short loss of answers, half of a backlog ended as "outcome unknown"

**How it showed.** Twelve Go clients each pipelined 4,000 appends to one stream, and lost half a second of answers. Half of the appends failed, with a minute left.

**Cause.** Together they had more writes above their floors than the shard remembers, so it forgot some that were about to be retried.

**Fix.** `shardlog/unsettled.go`. The writer counts the unsettled writes of producers with long pipelines, and turns away new ones beyond a fair share of what the table is sure to keep. The session sends those again.

**Test.** `TestABacklogWhoseAnswersAreLostEndsInNoUnknownOutcome`.

**Cost.** Three or more clients that flood one shard have shorter pipelines, and send some writes twice. One that has stopped counts for another 10 s. The table is still finite: a retry is still forgotten if it comes so late that others have filled it, or if some hundreds of producers each have 64 writes unsettled in one shard.
