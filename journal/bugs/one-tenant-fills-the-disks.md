# One tenant can fill the disks, and then every tenant's appends are refused

**Open.** Rank 308: One tenant can fill the disks, and then every tenant's appends are refused. A token has no quota on disk, or on its rate.

**How it shows.** One token appends until it is refused for lack of room. Another token's first append is then refused too. Nothing is lost, and the registry and reads go on. Promise 68 counts this as a breach, but only the page on security had it, as a limit. An independent review of the documents added the test.

**Cause.** A token has no quota on disk. Nor has it one on its rate, so a busy tenant also slows the others.

**What was tried.** Refusing a token beyond its fair share was [tried for `--max-bytes`](one-tenant-erases-history.md), and stops a lone tenant that should go on. What is left is a quota that the operator sets, which is not built.

**Test.** `TestOneTokenCannotFillTheDisksForAnother` is expected to fail.
