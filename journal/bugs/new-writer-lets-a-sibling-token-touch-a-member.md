# A token can renew a member of a group whose streams it may not read

**Open.** Rank 186: While the writer of a group's members lacks its definition, a token that may write the group's name can renew its own tenant's members, without the right to read the streams. That keeps a dead member's streams waiting.

**How it shows.** The author of [the fix that added the check](member-without-the-right-to-its-streams.md) noted it. In the simulator, the members' writer restarts, and the definition is kept from it. A renewal that was denied before then succeeds. Where nothing held the definition up, it was denied 5 s after the writer had its shard back.

**Cause.** Only the definition names the streams. A holder's renewal never waits for it, or an outage of the definition's shard would cost live members their leases. A registration records its tenant, and not its token.

**What was tried.** [Writes are now told apart](new-writer-let-a-sibling-token-end-a-member.md) by their producer. A renewal names none, and a2e46cfa's clients could never be asked for one, so a sibling could pass for one of those. Stating the streams in the registration would show their names to tokens that may not read them.

**What is left to try.** Record the token with the registration. That changes the record and the checkpoint, and was not built.

**Test.** `TestANewWriterLetsNoTokenTouchAMemberWithoutTheRightToItsStreams` is expected to fail for a renewal.
