# A node that is downgraded after `recover` ignores its doubts

**Open.** Rank 134: Before `upgrade finish`, a node can go back to an older release after `recover`. It then serves old state as sure, and may obey unsure deletions and stale retention.

**How it shows.** A review of [doubts](../doubt-after-a-loss.md) found it. `recover` checks each node's release only when it runs.

**What could be done.** Have a recovery raise the cluster version, which older releases refuse. That has not been tried.

**Test.** `test/open/testdata/record/downgrade-after-recover-ends-the-doubt.py` is expected to fail.
