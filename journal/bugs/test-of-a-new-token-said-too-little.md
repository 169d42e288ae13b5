# The tests no longer said when a new token may be turned away

**How it showed.** [A review](../reviews/tests-of-restores-groups-and-guards.md) found that the tests' greeting, which [had come to ask again](slow-dial-broke-a-new-channel.md), would pass a node that was slow to take any new token.

**Cause.** No test stated the rule. By reading, the system has it right. A creation returns once every node that answers lists the token. A node that didn't answer, or has been out of touch for a second, says `RETRY`. It can't deny the token, since serials only rise. Waiting for every node would let one that is down stop all creations.

**Fix.** docs/security.md states that, and three tests hold it. The greeting asks again only if the code is `RETRY`. The system is unchanged.

**Tests.** `TestANewTokenIsReturnedOnlyOnceEveryNodeThatAnswersHasIt`, which fails if the client returns at the first list that has it, `TestANodeThatListsANewTokenTakesIt` and `TestANodeThatMissesANewTokenSaysToTryAgainUntilItTakesIt`.
