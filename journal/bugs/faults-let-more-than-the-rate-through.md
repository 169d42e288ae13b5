# Restarts and partitions let a namespace take more than its rate

**Open.** Rank 352: A namespace can exceed its rate. Each restart of a node grants another second's worth, and a writer that can't reach the epoch store's leader keeps its share while the others get it too, which can double the rate. Nothing is lost. Don't rely on the rate as a hard limit during faults.

**How it showed.** In a storm of faults, five nodes took 155 appends in 10 s at a rate of 10, where promise 89 allows 150.

**Causes.** There are two, and either alone breaks the promise.

| cause | what the test measures at a rate of 10 | allowed |
| --- | --- | --- |
| A process begins with a full bucket (`Account.set`). | 342 appends in 10.2 s, while five nodes restart five times | 152 |
| The ledger forgets a silent writer, but the writer never forgets its share. | 1,158 in 60 s, from two meters | 630 |

**What could be done.** Neither was tried. A process could begin with an empty bucket, but would then refuse appends that are within the rate after each restart. A share could lapse with its report, but a cluster without a leader would then refuse all of the namespace's appends. So part of each share would have to be fixed, and the rest leased.

**Tests.** `TestARestartGrantsNoMoreOfARate` and `TestAWriterThatCannotReachTheLeaderGivesUpItsShare` are expected to fail.
