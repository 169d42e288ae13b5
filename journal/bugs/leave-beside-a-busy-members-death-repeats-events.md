# A clean leave can repeat events, if a very busy member has died together with the writer

**Open.** Rank 366: If a member and a shard's writer die together, with over 8,192 of that member's streams waiting or just handled, another member's clean leave takes 6 s. If the writer changes again within the dead member's TTL, the leaver's last events are repeated. Nothing is lost.

**How it shows.** In the simulator, with a small window. It is what [the wider window](leave-behind-a-full-window-repeats-events.md) leaves.

**What was tried.** Twice the window took 240 simulated leaves from 21 with repeats to 9, with windows of 4 to 64. Without any bound, one save of the backlogs would not fit a record. A full fix must split a save over several records, or save recaps that are ahead of the feed, which is a new format.

**Its rank.** [An independent review](../reviews/of-what-no-system-can-do.md) agreed that this is no wrong answer, since groups deliver at least once. It stays a bug against promise 78, and has a fix.

**Test.** `TestALeaveRepeatsNothingThoughADeadMembersStreamsFillTwoWindows` is expected to fail.
