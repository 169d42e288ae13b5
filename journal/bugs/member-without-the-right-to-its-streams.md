# A token that may write a group's name can hold up streams that it may not read

**Open.** Rank 189: A token that may write a group's name can register as its member, or end its members, though it may not read its streams. It gets no event, but holds up a share of them. Name a group under the prefix of its streams.

**How it shows.** An independent test under stress found it by reading. A writer of `app/` registers in `app/auditors#members`, and counts as a member of that group, whose streams are under `secret/`.

**Cause.** Members are instances of an ordinary service, whose shard doesn't have the group's definition.

**What could be done.** Have a registration state the streams, check the right to those, and count only members that state the right ones. The Go client of a2e46cfa states none, so its members would get nothing. And the token could still deregister the real members, unless that write were checked against the instance too. Neither was built.

**Test.** `TestATokenThatMayNotReadAGroupsStreamsCannotBeItsMember` is expected to fail.
