# Restarts and partitions let a namespace take more than its rate

**Found by** an independent check under faults.

**How it showed.** In a storm of faults, five nodes took 155 appends in 10 s at a rate of 10, where promise 89 allows 150.

**Causes.** There are two, and either alone breaks the promise.

| cause | what the test measures at a rate of 10 | allowed |
| --- | --- | --- |
| A process begins with a full bucket (`Account.set`). | 342 appends in 10.2 s, while five nodes restart five times | 152 |
| The ledger forgets a silent writer, but the writer never forgets its share. | 1,158 in 60 s, from two meters | 630 |

**Fix.** A process begins with an empty bucket, and puts appends off until it has earned its first token. A share lapses 2 s after the report that it answered, when the ledger forgets that. The writer then has its shards' part of the rate, and the ledger gives out only the part of the shards whose writers it hears. A share that lapsed to nothing would stop the namespace whenever there is no leader.

A new leader doesn't know the old one's shares, so the two can overlap for those 2 s.

**Cost.** Without a quorum, a namespace that writes to few shards gets only their writers' part of its rate. A node lets no burst through just after its start.

**Tests.** `TestARestartGrantsNoMoreOfARate` and `TestAWriterThatCannotReachTheLeaderGivesUpItsShare`. `TestAppendsWithinTheirLimitsOutlastAnyOneMachine` guards the other side.
