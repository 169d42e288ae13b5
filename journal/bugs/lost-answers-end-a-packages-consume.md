# Two lost answers in a row ended a package's `consume`

**Found by** an independent test of groups and timers, by reading.

**How it showed.** In a test that loses the answers to `Acknowledge`, `consume` failed with `INVALID_ARGUMENT`.

**Cause.** Each such call makes room at the node, while the member still counts its batches as in hand. A node resumes no member that has over twice its concurrency.

**Fix.** At that many, the member takes no batch until an answer has come.

**Cost.** None without lost answers.

**Test.** "a member takes no more batches than a node would resume it with", in each package's own tests.
