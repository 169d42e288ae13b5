# A token could renew a member of a group whose streams it may not read

**How it showed.** The author of [the fix that added the check](member-without-the-right-to-its-streams.md) noted it. In the simulator, the members' writer restarts, and the group's definition is kept from it. A token of the member's tenant that may write the group's name, but not read its streams, could then renew the member. That keeps a dead member's streams waiting.

**Cause.** Only the definition names the streams. A holder's renewal never waits for it, or an outage of the definition's shard would cost live members their leases. A registration recorded its tenant, and not its token.

| option | outcome |
| --- | --- |
| Go by the producer, [as writes do](new-writer-let-a-sibling-token-end-a-member.md). | A renewal names none. |
| State the streams in the registration. | That shows their names to tokens that may not read them. |
| Put the token in the record's origin. | Not built. It changes the formats of the log and the checkpoint. |
| **Put the token's serial in the encoded instance, for members only.** | Chosen. Logs and checkpoints carry that as it is, and 0.4.0 passes over the field, so it needs no cluster version. |

**Fix.** Only the token that registered a member renews it without the definition. Any other waits for that, and is then judged by its rights, so the successor of a rotated token still can. A member that a writer of 0.4.0 registered or updated has no serial, and goes by its tenant until it ends: refusing its holder would cost a live lease. Backups have no registrations.

**Tests.** `TestANewWriterLetsNoTokenTouchAMemberWithoutTheRightToItsStreams`, `TestAnotherTokenWithTheRightRenewsAMemberOnceTheDefinitionIsThere` and `TestAMembersTokenOutlastsAnUpdateAndACheckpointAndOldDataGoesByTheTenant`.
