# A token can renew or end a member of a group whose streams it may not read

**Open.** Rank 186: While the writer of a group's members lacks its definition, a token that may write the group's name can renew or end its own tenant's members, without the right to read the streams.

**How it shows.** The author of [the fix that added the check](member-without-the-right-to-its-streams.md) noted it. In the simulator, the members' writer restarts, and the definition is kept from it. A renewal and a deregistration that were denied before then succeed. Where nothing held the definition up, both were denied 5 s after the writer had its shard back.

**Cause.** Only the definition names the streams. A member's own tenant never waits for it, or an outage of the definition's shard would cost live members their leases. A registration records its tenant, and not its token.

**What could be done.** Record the token or the streams with the registration. Or let only renewals pass without the definition. No fix has been tried.

**Test.** `TestANewWriterLetsNoTokenTouchAMemberWithoutTheRightToItsStreams` is expected to fail.
