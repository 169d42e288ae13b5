# Timers fired early after a freeze, with every clock right

**Found by** an independent check of clients' records.

**How it showed.** A node froze, was cut off, and came back. A timer of 75 s then fired after 53 s. After a freeze of all nodes, one of 30 s fired at once, and events were dated 35 s back. Tokens' lifetimes and leaps go by the same clock.

**Cause.** A heartbeat's clock was dated by when it was read, and those that had waited in a socket were as old as the freeze. The median of such readings replaced the node's own right clock, and the true time was later held back as a jump.

**Fix.** A heartbeat echoes the last that its sender has had from the receiver, so it is younger than that one. Its clock counts only if the echoed one left within 2 s, or 7 s for a far member, which gets few (`wallclock/readings.go`). So a pause voids all that was on its way. This needs no new message, and works beside 0.4.0.

| option | why not |
| --- | --- |
| Also forget the accepted readings after a pause, or after some seconds | They are kept against the monotonic clock, which runs through a pause, so they stay true. Without them a node that thaws beside two wrong clocks of five would go by those, and so would a node whose one live partner is wrong. |
| Ask "was I frozen?" | It misses a heartbeat that waited because its sender's link was cut. |
| Keep the old reading while the new one's bounds allow it | A reading could then be ahead of its clock, and a timer early. |

**Cost.** A node that starts has the others' clocks one round trip later. A dead member's last reading still counts in the median until it is removed.

**Tests.** `TestAFreezeOfEveryNodeMakesNoTimerEarly`, and the seeded `TestNoPauseCutOrRestartMisleadsANodeAndAnyTwoThatHearEachOtherKeepTime`.
