# A revocation waits for a dead member, after most nodes have died and only some are removed

**Open.** Rank 372: If most nodes have died and only some of them are removed, `token revoke` can't confirm its work. It names the members that it waits for: start or remove them.

**How it showed.** An independent test of [an earlier fix](removed-nodes-keep-a-revoked-token-working.md) found it. Three of five nodes die, and two of them are removed. Both voters and two of three members answer, and refuse the token, but the command ended as unknown and didn't say why. At a2e46cfa it returned.

**Cause.** The removed nodes count until half of the old list know of their removal.

**Why no rule can let it return.** Call the two voters A and B, and the others C, D and E.

1. If A and B die, C, D and E must go on accepting tokens, since they are most of the members (promise 44).
2. They can't tell that from a partition, so they accept tokens then too.
3. A and B can't tell a partition from the death of the three. If their revocation returned once C and D were removed, then E, which is still a member, would accept a revoked token.

| option | outcome |
| --- | --- |
| Take a removed node to have stopped. | That is a2e46cfa's rule, and its wrong answer. The model's `flaw/forgets-the-removed` and mutant 22j show it. |
| Take a refused connection for proof. | Not built. A firewall refuses in the same way, and a dead machine refuses nothing. |
| Let only the voters renew a node's lease. | Not built. It would end this bug and [the removed majority's](removed-majority-keeps-a-revoked-token.md), but two lost voters would then stop every token and lease in a cluster of any size. |
| **Wait, and say for whom.** | Chosen. The error names the members, and what to do. |

**Tests.** `TestARevocationNamesTheMemberThatItWaitsForAndReturnsOnceThatIsRemoved` shows E accepting the token. `TestARevocationReturnsThoughOnlySomeOfADeadMajorityAreRemoved` is expected to fail.
