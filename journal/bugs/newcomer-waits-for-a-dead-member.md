# After a failover, a newcomer's streams wait for a dead member

**Open.** Rank 365: If a shard's writer changes just after a member has joined a group, and another member is dead, some of the newcomer's streams wait until the dead one's lease ends. Nothing is lost. A shorter TTL shortens the wait.

**How it showed.** In [the last check from outside](../reviews/the-last-check-from-outside.md), a stream waited for 9 s. That breaks promise 79.

**Cause.** The new writer can't tell whether those streams had changed hands, so it [asks the member that may have had them](../consumer-groups.md#who-gets-a-stream). No fix was tried. Logging each handover as it happens would narrow the window.

**Test.** `TestANewcomersStreamsDoNotWaitForADeadMemberAfterAFailover` is expected to fail.
