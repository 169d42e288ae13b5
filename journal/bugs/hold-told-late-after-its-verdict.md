# A hold that had waited for its verdict was told too late

**How it showed.** Seed 194140157099 at 944c17f broke L1. Eleven clients of a new tenant were cut off together. A second after its TTL, the first one's lease was still listed, and no node had said that it held expiry. Seed 194140160197 at 1e3792c failed alike.

**Cause.** Under [a rule that has since been undone](rack-in-a-tenants-first-seconds.md), a new tenant's lease was held only once it was 0.7 s past its TTL, and a hold was told only when it had lasted 0.3 s.

**Fix.** A hold for a crowd is told at once if the lease has run out. No lease is held or expired differently.

**Tests.** `TestAHoldIsToldWithinASecondOfTheTTL` failed before. Both seeds pass.

**Cost.** None.
