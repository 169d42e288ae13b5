# `status --check` passed after a mistaken `vouch` had lost writes

**Found by** a review of [the fix for a mistaken `vouch`](vouch-for-an-old-disk-loses-writes.md), whose first script still failed.

**Cause.** No disk notes which records were acknowledged. The returning node's look just like those that a writer never sent before a true `vouch`, so they were only advice.

**Fix.** They are the problem `records_left_out`, until an operator who has seen it runs `confirm-recovery --yes`. The advice then stays.

**Test.** `TestWritesThatAMistakenVouchLostAreAProblemInStatus` and `TestAMistakenVouchGivesNothingTwiceAndIsReported`. The script passes unchanged.

**Cost.** After a true `vouch`, a writer that returns with records that it never sent fails the check too, until that command.

The simulator's seed 942004377 then never became whole: a true `vouch` had left this problem, and the scenario's operator lacked the new step. It now confirms, as the runbook says.
