# The simulator's checker didn't count a repeat that arrived before its registration had committed

**How it showed.** Among 1,500 seeds that all had `--max-bytes`, one broke L1: a 1 s lease was listed without a warning 3.5 s after "a node last heard it". A repeat of its idempotency key had reached the writer 0.84 s after that time, so the nodes were within the guarantee. Seed 194140141579 at 1a79498 was the same.

**Cause.** The checker counts a silence from the arrival of the last renewal or repeat. It matched a repeat with its lease by the key's committed record, so it missed one that came while that record was waiting for a quorum. That was hidden while it [counted from the commit](slow-registration-hides-a-silence.md).

**Fix.** It keeps such arrivals, and matches them at the commit. It still counts from the arrival, with the same limit, and gives nothing for a retry of the same write. The nodes are unchanged.

**Tests.** `TestARepeatEndsASilenceThoughItsFirstHasYetToCommit` failed in the checker before. It also wants the warning once the repeat's own TTL is 3 s past. Both seeds pass with only the checker changed, and their traces are the same up to the old failure.

**Cost.** None.
