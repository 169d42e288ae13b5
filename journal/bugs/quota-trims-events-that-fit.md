# A quota trims events that fit it

**Fixed.** A quota trims only by a count that was taken after the namespace seemed to be over ([namespaces](../namespaces.md#counts-that-are-too-high)). The disk reads the extents that a trim cuts, and a rough count is dropped once a quota depends on it.

**How it shows.** A namespace with `--when-full trim` loses its oldest events though it was never over its quota. In the simulator all 50 went, after a deletion, a trim, a new nested namespace, or a failover long after a deletion. An independent review found it.

**Cause.** The count was too high in three ways. It kept removed bytes until the disk had been measured again. The disk spread a stream's bytes evenly over its offsets, so on real nodes 50 streams with one small event left in each counted as 2.4 MB. And a lone namespace's rough count, which has every kind of record, stayed in use after it got a quota.

**Test.** `TestAQuotaTrimsNothingForBytesThatHaveLeftItsNamespace`, `TestATrimmedEventIsNotMeasuredWithALaterOneOfItsStream` and `TestANewQuotaDoesNotCountAStreamThatWasDeletedBefore`.
