# A b18acb5 cluster whose epoch store was once rebuilt refused appends at `--max-bytes` after its upgrade

**How it showed.** An independent test of the operator's tools found it. Before the upgrade, the oldest events went instead.

**Cause.** The rebuild passed over 2^20 serials, so the cluster passed for one that had had tokens.

**Fix.** An upgrade from cluster version 1 counts whole multiples of that as skipped. One from version 2 does not, since a cluster that refuses today must not begin to drop events unasked.

**Test.** `TestSerialsThatTheFirstVersionSkippedAreNoTenants`.
