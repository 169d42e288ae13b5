# A quota counted repacked events twice

**How it showed.** In an independent test of storage, a namespace at 81% of its quota lost half of its bytes, with no fault.

**Cause.** A small pack is written again with the next. An older table still lists it, and the disk's estimate counts both.

**Fix.** [A quota trims only by an exact count](../trimming-by-exact-counts.md).

**Test.** `TestAQuotaTrimsNothingForEventsThatWerePackedTwice` failed before.
