# A revocation waited for ever, after most nodes had died and only some were removed

**How it showed.** An independent test of [an earlier fix](removed-nodes-keep-a-revoked-token-working.md) found it. Three of five nodes die, and two of them are removed. Both voters and two of three members answer, and refuse the token, but the command ended as unknown however long it waited.

**Cause.** The removed nodes count until half of the old list know of their removal. They might be running beyond a cut with the third, and renewing each other's leases.

| option | outcome |
| --- | --- |
| Take a removed node to have stopped. | That is a2e46cfa's rule, and its wrong answer. The model's `flaw/forgets-the-removed` and mutant 22j show it. |
| Take a refused connection for proof. | Not built. A firewall refuses in the same way, and a dead machine refuses nothing. |
| Wait, and say for whom. | That was 0.4.0's. This entry then argued that no rule could do better, since it took for granted that most members serve for ever. |
| **Let most members serve alone for 15 minutes, and wait that out.** | Chosen: see [the removed majority](removed-majority-keeps-a-revoked-token.md). |

**What remains.** The revocation returns 15 minutes after the last removal, and later ones take the usual 2 s. A command with a shorter timeout still ends as unknown, and says for whom it waits and how long they can accept the token.

**Tests.** `TestARevocationReturnsThoughOnlySomeOfAMajorityAreRemoved` and `TestARevocationNamesTheMemberThatItWaitsForAndThenTheRemovedNodes`. The first wanted it to return within 6 s, which is safe only if two dead voters stop all callers within that time.
