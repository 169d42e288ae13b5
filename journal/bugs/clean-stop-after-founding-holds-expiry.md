# A clean restart just after the founding holds expiry

**Open.** Rank 372: If a node is stopped cleanly within a second of `init`, and returns over a second later, dead leases can expire about a second late.

**How it showed.** Seed 7049624 failed L1 in [the last long runs](../measurements/the-last-long-runs.md#seeds).

**Cause.** The time before the founding counts as an absence. So the writer has heard that node for under a second between two absences, and holds expiry for 1.3 s, as it would for a node that flaps.

**Options.** None was built. Neither the time before the founding nor a clean stop should count there. Earlier changes to such holds have lost live leases, so this one needs the long runs again.

**Test.** `TestACleanRestartJustAfterTheFoundingHoldsNoExpiry` is expected to fail.
