# `status --check` passes after a mistaken `vouch` has lost writes

**Open.** Rank 111: If a `vouch` for an old disk loses records but no change of the map, `status --check` passes even once the node that has them is back. Read the advice in `tideline status`.

**Found by** a review of [the fix for a mistaken `vouch`](vouch-for-an-old-disk-loses-writes.md), whose first script still fails.

**Cause.** No disk notes which records were acknowledged. The returning node's look just like those that a writer never sent before a true `vouch`, so they are only advice.

**Tried.** Only by reasoning. As a problem they would fail the check after a true `vouch` too, so an operator would need a way to dismiss it. That is not built.

**Test.** `TestWritesThatAMistakenVouchLostAreAProblemInStatus` is expected to fail.
