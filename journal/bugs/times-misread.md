# `+1h` meant an hour ago, and a time with a zone was told to have one

**Found by** an independent test of a workflow engine in daily use.

**How it showed.** `group reset --from +1h` had the last hour handled again. `timer set --at` refused `2099-02-01 14:00:00+01`, and asked for a zone.

**Cause.** A duration may have a plus sign, which `input.Moment` ignored. `input.Time` took only RFC 3339, and had one message.

**Fix.** A moment with a plus sign is refused, as one with a minus was. A time may have the zones that date, git and databases print, and no seconds. A zone such as CST, which names several, is refused as that. The commands, gRPC and HTTP share this code.

**Cost.** None.

**Tests.** `TestAMomentThatIsRefusedIsToldWhy`, `TestATimeIsTakenAsOtherProgramsPrintIt`.
