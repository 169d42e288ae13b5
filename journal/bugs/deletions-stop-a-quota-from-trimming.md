# Steady deletions kept a quota from trimming

**How it showed.** An independent test of the fixes found it. With 15 to 25 deletions a second in each shard, a quota of 1 MB held up to 4.6 MB. Exact counting brought it, and it was never released.

**Cause.** A recount was out of date by the next report, and was thrown away. Only deletions during a recount counted towards using one all the same.

**Fix.** Every recount that is not used counts.

**Test.** `TestAQuotaTrimsThoughEachQuickRecountIsSoonOutOfDate`.
