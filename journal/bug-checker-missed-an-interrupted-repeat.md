# The simulator's checker matched an interrupted repeat with the wrong lease

**How it showed.** Seed 605 broke L1: a lease with a TTL of 1 s was listed without a warning, 3.9 s after a node had last heard it. That stopped `make sim-mutants`.

**Cause.** A repeat of its registration had waited 2.6 s to commit, had renewed the lease then, and had been answered `INTERRUPTED`. The checker counts silence from the answer to any renewal or committed repeat. It took the lease from the answer's offset, but this answer has none, so it credited incarnation 1.

**Fix.** For that answer, the checker finds the lease by the write's key. No limit changed, and neither did the nodes: a repeat takes effect when it commits, as the first registration does.

**Tests.** `TestAnInterruptedRepeatRenewsFromItsCommit`, and seed 605.
