# A forwarder that was frozen for three minutes stored a Go client's keyed writes a second time

**How it showed.** An independent tester found it. A Go client sent 40 keyed appends and 10 keyed registrations to a frozen node. They timed out, and were repeated at another. After 176 s the first node thawed and forwarded them: up to 73 events were stored, and up to two deregistered instances were back.

**Cause.** The keys had expired, and [the rule for a node that thaws](keyed-call-waited-out-a-freeze.md) covered only gRPC and HTTP.

**Fix.** After a freeze of 20 s or more, a node answers keyed writes on any session with `RETRY` for its next 2 s of running. A client that still wants the write sends it again.
An independent tester of the first version found two more bugs. Appends were turned away for 5 s, and a repeated registration that queued behind one lost its lease. And writes that were read just before the freeze, and waited for a channel to open, were still sent 176 s later. So a long freeze now also ends the channels for forwarded writes (`TestAForwarderThatWasLongFrozenPassesOnNoKeyedWriteThatAwaitedItsChannel`).

**Test.** `TestAForwarderThatWasLongFrozenPassesOnNoKeyedWriteThatHadWaited`. `TestAClusterThatWasLongFrozenSoonTakesARepeatedRegistration` bounds the wait. Its append was in another queue, which hid the lost lease, and is now in the same. The tester's script stored 40 of 40 in two runs.

**Cost.** Fresh keyed writes through that node wait that long too, and so do the writes queued behind them.
