# With two slow nodes, a busy cluster goes on moving shards

**Open.** Rank 351: When two nodes of a busy cluster are about as slow, shards can keep changing epochs for a minute or more. Mend or drain one of them.

**How it shows.** [An independent review](../reviews/replaced-tests.md) delayed two of five simulated nodes by 25 to 60 ms. At 40% of the CPU, 43 epochs ended in 30 s before it settled. At 50% some still ended after a minute. It was not tried on real processes.

**Cause.** Unknown. Nothing was tried.

**Test.** `TestABusyClusterSoonSettlesWithTwoSlowNodes`, a slow story, is expected to fail. It wants no change after 15 s, which is what the stories of an idle cluster allow.
