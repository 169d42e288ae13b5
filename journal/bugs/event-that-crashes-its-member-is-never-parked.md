# An event that crashes its member is never parked

**Open.** Rank 308: An event that ends the process of each member that takes it, as by using up its memory, or whose handler never returns, is never parked, so its stream waits for good. Give the handler a time limit, or run it as the COMMAND of `tideline consume`.

**How it shows.** A reading of the manual found it. With `--park-after 3`, a member has crashed on one event 30 times in a minute, and the stream's next event still waits.

**Cause.** Only a member's own report counts as a failure.

**What is fixed.** The usual crash was a Go handler's panic. `Consume` now logs that, and reports it as a failure, as the packages do an exception (`TestAHandlersPanicIsAFailureOfItsEvent`).

**What could be done.** Count a lease's expiry against an event that was alone in hand, and hand out suspects alone. A handler that hangs can't be told from a slow one without a time limit, so the test leaves that out.

That was thought through, and not built. A writer knows only what it has sent, so the member would have to run a suspect alone, and first have that confirmed. Its other streams would wait meanwhile, after every death of a member. Counting expiries without that parks good events after a kill or a partition, which is worse.

**Test.** `TestAnEventThatCrashesEveryMemberIsParked` is expected to fail.
