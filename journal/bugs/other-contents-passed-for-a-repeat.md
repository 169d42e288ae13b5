# Another request under the same key was acknowledged and not stored

**How it showed.** An independent tester found it. Under one key, `{"pay":72140}` and then `{"pay":100767}` were both acknowledged at offset 0. The pair came from a search: by accident it is one reuse in four billion.

**Cause.** A key kept only 32 bits of the hash of its write's contents.

**Fix.** It keeps all 64. The hash is still not cryptographic, so a token could craft such a pair, but only against its own keys.

**Test.** `TestAKeyWithOtherContentsIsRefusedThoughHalfTheirHashIsTheSame`. The tester's second request is now refused.

**Cost.** A key takes 36 bytes instead of 32, in memory and in a checkpoint, which is 8 MiB more for a shard's full table on each replica. A keyed record takes 4 more. This is part of the directory's format 2 and the peer protocol's version 11.
