# An instance within four bytes of the limit could not be drained from Go

**How it showed.** An independent tester found it. `Register` succeeded, and `Update` was refused as too large.

**Cause.** An update adds the incarnation and the draining flag, and both counted against the limit.

**Fix.** Neither counts.

**Test.** `TestTheLargestInstanceCanBeDrained`. The tester's script now drains all that it registers.

**Cost.** An encoded instance can be up to 13 bytes over 64 KiB.
