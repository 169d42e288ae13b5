# Near `--max-bytes`, a tenant took half of what was left at each writer in turn

**How it showed.** An independent test of the fixes found it. A tenant took 11.2 of the last 16 MiB, where a2e46cfa gave it 7.9.

**Cause.** [The fix before](max-bytes-refuses-after-room-is-freed.md) shrank a tenant's charge to the measured bytes, which gave each writer the whole margin to share out.

**Fix.** Charges shrink only as room is freed. The measured bytes are a second bound.

**Test.** `TestATenantGetsHalfOfTheLastEighthThoughItFloodsOneWriterAfterAnother`.
