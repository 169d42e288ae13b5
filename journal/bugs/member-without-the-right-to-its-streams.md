# A token that could write a group's name could hold up streams that it might not read

**How it showed.** An independent test under stress found it by reading. A writer of `app/` registered in `app/auditors#members`, and counted as a member of that group, whose streams were under `secret/`. It could also end the real members.

**Cause.** Members are instances of an ordinary service, whose shard doesn't have the group's definition.

**Fix.** That shard's writer asks its node's dispatch, which follows every group's definition. A registration, update, renewal or deregistration that concerns a member of the present generation is denied unless the token may read the streams. Having the registration state the streams would have shut out the members of a2e46cfa.

**Cost.** With a token that may not read everything, a join waits until the members' writer has heard of the group. The token that registered a member never waits to renew it. At first that went for [its whole tenant](new-writer-lets-a-sibling-token-touch-a-member.md).

**Tests.** `TestATokenThatMayNotReadAGroupsStreamsCannotBeItsMember` and `TestATokenThatMayNotReadAGroupsStreamsCannotTouchItsMembers` fail without it.
