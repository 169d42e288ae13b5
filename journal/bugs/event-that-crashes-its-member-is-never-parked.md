# An event that crashed its member was never parked

**Fixed.** With `--park-after 3`, a member crashed on one event 30 times in a minute, and the stream's next event still waited. A reading of the manual found it.

**Cause.** Only a member's own report counted as a failure.

**Options.** To count each expiry against all that was in hand parks good events after a kill or a partition. To run each suspect alone stops a member's other streams after every death, for minutes if tasks are long.

**Fix.** Deaths first only set suspects apart from each other: after two, a member has at most 16 in hand, then 4, then one, beside any other work (`dispatch/suspects.go`). It asks its node before it begins one, so an event that merely waited is not blamed. From the fifth, each death is a failure of that one event. So parking takes four more deaths than `--park-after`, and an unlucky good event would have to be in hand at all of them. A new writer counts the first four anew.

**What is left.** A handler that never returns, while its member lives, can't be told from a slow one. The manual says to give it a time limit.

**Test.** `TestAnEventThatCrashesEveryMemberIsParked`.
