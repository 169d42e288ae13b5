# A test of one node's limits failed when its shard moved

**How it showed.** `TestOneTokenHoldsOnlySoMuch` failed once in our CI, under the race detector on a loaded machine: a third subscription was taken.

**Cause.** The test was wrong. Filling the writer made it slow, so the shard moved, and limits are for each node.

**Fix.** The test's nodes have `--suspicion 2s`, so the writer stays. An independent review found it as strict: it fails with the limit taken out. With the writer paused for 400 ms, the old test failed five runs of five, and the new one none.

**Cost.** None.
