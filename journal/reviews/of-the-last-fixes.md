# An independent review of the last fixes

**Found and fixed.** The fix for [doubts that began a surge anew](../bugs/doubt-began-a-surge-anew.md) could leave a rack unheld, if a crowd of longer leases and then a doubt came before it. A unit test showed it, and the code before that fix held the rack. By reading, every such hold still ends by `--away-after`.

**Found and left.** While a member is down, `RevokeToken` [waits two seconds](../bugs/revoked-token-at-a-stranded-writer.md). No case gave a false success, but:

- The wait ignores `Config.Timeout`: `token revoke --timeout 1s` succeeded after 2.1 s. By reading, it ignores `Close` too. The timeout has since been mended (`TestARevocationKeepsToTheClientsTimeout`, which failed first), and so has [`Close`](../bugs/revocation-ignored-close.md).
- A context that ends sooner gives `ErrOutcomeUnknown`, though the token is revoked. A retry says at once that there is no such token, and does not wait out the rest.

The audit gives it ten seconds, and times only the revocations that fail.

| test | verdict |
| --- | --- |
| `TestAHoldCoversTheGatewayAndShowsEverywhere` | As strict, and it passed eight runs of eight. The log of [its failure](../bugs/hold-test-outlasted-its-leases.md) has no times of calls, so it can't rule out an early expiry, but it has ten seconds in which the lease could have run out. Of 174 such leases of 6 s that were seen to go among paused nodes, the first went after 6.03 s. |
| `TestHoldersThatStayCutOffWithANodeKeepTheirLeases` | Right. It fails for its reason on twenty seeds of twenty, and passes with an `--away-after` of five minutes. |

**The first reproductions, again.** Of 46 for the bugs that lost data, split a cluster, crashed a node, broke security or slowed repair, 44 pass. The other two fail as earlier reviews found: one [waits for a drain that is now refused](of-the-epoch-store.md), and one [adds a node to a map that has no limit](of-copies.md), and passes with one. Soaks, fuzzers and stress tests were not run, nor was that of the open bug in which [one tenant erases history](../bugs/one-tenant-erases-history.md).
