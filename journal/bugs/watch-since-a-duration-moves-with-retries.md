# A package's `since` moved with each try

**How it showed.** In an independent test of the clients, 66 of 200 watches since `now` missed the client's own later append. One since `2s` skipped an event in its window when the nodes were frozen as it began.

**Cause.** Each try sent the same text, and the node that served it counted from its own present. Reads and a new group's start did the same. Appends waited for no watch that had a `since`.

**Fix.** Each try has `waited_ms`, and the node counts from so long ago. Appends wait for a watch whose `since` is relative. To make the time absolute in the packages would have put the grammar of durations in three places, and made a client's wrong clock skip events. A group's `now` is still the moment of its creation, as in Go.

**Cost.** One field in three requests. A node of the last release ignores it. The start was [still late](since-duration-counts-from-a-late-arrival.md) by the time that the last try took to reach its node.

**Tests.** `TestPackages`, each package's "a duration counts from the call through an outage", and its tests of a watch since `now`. The one whose call is slow to arrive fails every time without the wait.
