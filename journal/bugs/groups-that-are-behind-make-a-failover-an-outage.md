# Groups that were far behind made a node's restart stop appends for seconds

**How it showed.** An independent test of the fixes found it. With 100 stuck groups over 26,000 streams, unrelated appends waited almost 7 s. At a2e46cfa they waited 2 s. What had lengthened that was not traced.

**Cause.** A new writer loaded every group's saved backlogs in one turn, which looked like silence, so the shard moved again.

**Fix.** A turn loads no more once it has 2,048. The longest wait is then 0.7 s. [The memory was bounded later](new-writer-exceeds-the-groups-bound.md).

**Cost.** Such groups resume a millisecond or more apart.

**Test.** `TestANewWriterLoadsItsGroupsBacklogsOverSeveralTurns`.
