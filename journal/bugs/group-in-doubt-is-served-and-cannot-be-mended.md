# A group in doubt was dispatched, and could not be reset or deleted

**Fixed.** It has no members until the confirmation, and can be reset, changed or deleted before.

**How it showed.** An independent test of recoveries lost a reset. A member joined again, and got the event that had been skipped. `group reset` and `group delete` were refused.

**Cause.** The doubt stopped only look-ups. Those commands begin with one, and a returning member needed none.

**Fix.** A member's check of its generation must succeed, and a shard in doubt takes and renews no member. The commands ask for state in doubt.

**Cost.** Consumers stand still until the confirmation, also after `--lock-ttl`. `group create` and `delete --prefix` stay refused, since their answers would rest on that state.

**Tests.** `TestAGroupInDoubtHasNoMembers` and `TestAWaiterAndAConsumerOutlastARecoveryAndGroupsCanBeMended`. `TestAGroupGoesOnAfterARecoveryAndIsToldOfIt` wanted a group served in doubt. It now confirms, and wants the same of the same member.
