# A shard's read returned a whole batch beyond its limit

**How it showed.** An independent tester of the clients found it. With a limit of 2, it gave all 5 events of a batch.

**Cause.** A node ends an unfiltered page only after a whole write, since such a page may become a copy.

**Fix.** The Go client, which serves every way in, cuts the page at the limit.

**Cost.** The rest of the batch is read again for the next page.

**Test.** `TestAShardsReadStopsAtItsLimitWithinABatch`.
