# An independent review of three late fixes, and of what tests and documents lost since b68258c

**The fixes** were f47a661, 7216998 and f5bec60. Each one's test failed with the fix undone. The change to `node/rollcall.go` was otherwise only read.

- Fixed: [a revocation went by old routes](../bugs/revocation-went-by-old-routes.md). Since a node's list now comes with its routes, a writer that the client hears of later should have got its shard after the revocation. So one that comes back within 100 ms of its ping was not staged.
- Fixed later: [a writer on the larger side](../bugs/revoked-token-at-nodes-that-are-cut-off.md) may not say that it is cut off.
- Fixed later, but for [two cases](../bugs/fuse-that-relies-on-the-ttl.md): [no fuse where the TTL is raised](../bugs/no-fuse-where-the-ttl-is-raised.md).

**Tests.** A script compared the 1,306 test functions of b68258c, and their helpers, with those of f5bec60. 49 tests moved to files with the tag `slow`, all of which `make test-slow` finds. Four names went. These had no verdict, or none by name:

| test | verdict |
| --- | --- |
| Three tests of a new tenant's verdict | Renamed to `TestAHoldIsToldWithinASecondOfTheTTL`, `TestTheGraceOfACrowdIsToldAsAMassSilence` and `TestTheRestOfACrowdThatIsHalfBackGetsItsGrace`. The first two have the same bodies, and the third the same assertion. |
| `TestOneNodesStallMakesABusyClusterPatientWithAll` | Stricter: no epoch on any cluster, where it allowed 16. |
| The tests of abandoned registrations and of checkpoints that were given up | Three lost their marks, and nothing else. |

Three tests that passed at b68258c are now expected to fail, for [a new rate of silence](../bugs/new-rate-of-silence-is-held.md). That is the price of [keeping a new tenant's rack](../bugs/rack-in-a-tenants-first-seconds.md), and their assertions are the same.

**Documents.** Where one now says less than a promise does, it links to a known issue. [api.md](../../docs/api.md) had dropped an exception to promise 32 without a word of [the bug that remains](../bugs/new-watch-silent-behind-a-crowd.md), and now names it. Every new bug is indexed, and names a test that exists. The peer protocol is at version 11, as [deploying.md](../../docs/deploying.md) says.
