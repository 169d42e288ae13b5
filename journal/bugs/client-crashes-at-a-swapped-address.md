# The Go client crashed when another member answered at a node's name

**Found by** an independent test of [the rule for names](../names.md), before any release had it. `tideline register` died once while nodes swapped addresses. Only the end of its trace was kept, which showed the goroutine that reads a link.

**Cause,** by reading, and then shown by a test. The client took the wrong member's routes, and then closed the link. But a new epoch in those routes has the writer dialled afresh, which had closed that link already. The second close indexed a list at -1. That this was the crash which the test saw is likely, and not proved.

**Fix.** The link is closed first.

**Test.** `TestALinkThatReachesAnotherMemberWithNewRoutesIsClosedOnce`.
