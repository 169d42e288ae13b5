# One tenant can fill the disks, and then every tenant's appends are refused

**Fixed.** [Namespaces](../namespaces.md) have quotas on bytes and on rate. Without one, the last tenth of the disks is shared out once too few nodes have room and several tenants may write, so the flood is refused first.

**How it shows.** One token appends until it is refused for lack of room. Another token's first append is then refused too. Nothing is lost, and the registry and reads go on. Promise 68 counts this as a breach, but only the page on security had it, as a limit. An independent review of the documents added the test.

**Cause.** A token has no quota on disk. Nor has it one on its rate, so a busy tenant also slows the others.

**What was tried.** Refusing a token beyond its fair share was [tried for `--max-bytes`](one-tenant-erases-history.md), and stops a lone tenant that should go on.

**Test.** `TestOneTokenCannotFillTheDisksForAnother` failed before.
