# After a recount, a quota dropped most of its namespace

**How it showed.** In an independent test of storage, a namespace 3% over its quota kept 100 of 1,000 events, in place of about 910.

**Cause.** A recount left samples at 128 even steps of the shard's offsets. Beside a busy neighbour, one step held the whole namespace, and a trim rounded towards dropping.

**Fix.** [A quota trims only by an exact count](../trimming-by-exact-counts.md).

**Test.** `TestAQuotaTrimsNothingThatFitsAndOtherwiseAboutASixteenth` failed before.
