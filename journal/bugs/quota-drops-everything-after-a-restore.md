# After a restore, a quota dropped every restored event

**How it showed.** In an independent test of the operator's tools, a restored namespace went just over its quota, and lost all 1,760 restored events.

**Cause.** Offsets jump to 10^14 in a restore or a recovery, so all those events lay between two samples.

**Fix.** [A quota trims only by an exact count](../trimming-by-exact-counts.md).

**Test.** `TestAQuotaTrimsNothingThatFitsAndOtherwiseAboutASixteenth` failed before.
