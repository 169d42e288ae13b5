# After a failover, a newcomer's streams waited for a dead member

**Fixed.** A newcomer answers the new writer's barrier with a recap of the streams that it has handled. That proves their handover, so the writer asks no former member about them.

**How it showed.** In [the last check from outside](../reviews/the-last-check-from-outside.md), a stream waited for 9 s. That broke promise 79.

**Cause.** The new writer couldn't tell whether those streams had changed hands, so it [asked the member that may have had them](../consumer-groups.md#who-gets-a-stream).

**Other ways.** Logging sooner that a newcomer has settled only narrows the window, and nothing settles while a dead member holds any of the newcomer's streams. Logging each stream's holder needs a new record.

**Cost.** None. A stream of the dead member's that the newcomer has not handled in the last few seconds still counts as the dead member's after a failover, and waits with its others.

**Tests.** `TestANewcomersStreamsDoNotWaitForADeadMemberAfterAFailover` and `TestANewcomerKeepsWhatItTookFromADeadMemberThroughAFailover`.
