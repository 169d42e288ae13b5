# A quota dropped a whole write in every shard

**How it showed.** In an independent test of storage, a namespace 1% over its quota, spread over 256 shards, lost most of its events.

**Cause.** Each shard rounded its share down to whole writes, and the errors added up.

**Fix.** [A quota trims only by an exact count](../trimming-by-exact-counts.md).

**Test.** `TestAQuotaTrimsNothingThatFitsAndOtherwiseAboutASixteenth` failed before.
