# A token could end or replace a member of a group whose streams it might not read

**How it showed.** The author of [the fix that added the check](member-without-the-right-to-its-streams.md) noted it. In the simulator, the members' writer restarts, and the definition is kept from it. Another token of the member's tenant could then deregister it, replace it, or update its generation away.

**Cause.** So that a member could leave without the definition, no token of its tenant waited for that.

**Fix.** Only the producer that registered the member writes without waiting. A producer is private to its token, and a member leaves through the client that it joined by. [Renewals](new-writer-lets-a-sibling-token-touch-a-member.md) were fixed later.

**Cost.** With a token that may not read everything, evicting or draining a member waits until the members' writer has heard of the group.

**Tests.** `TestANewWriterLetsNoTokenTouchAMemberWithoutTheRightToItsStreams` failed for all three. `TestAMemberRenewsAndLeavesAtAWriterThatLacksTheDefinition` shows that the holder doesn't wait.
