# A package's duration counted from when its call arrived

**Fixed.** An idle pulse has the node's time of day. From that and its monotonic clock, a package works out when it was called, and sends this as `asked_unix_ms`. A duration in `since` or `from` counts from no later.

**How it showed.** An independent test of the packages paused a node for 3 s behind nginx. About a third of the reads and watches since `2s` left out an event from half a second before the call, and said nothing.

**Cause.** [`waited_ms`](watch-since-a-duration-moves-with-retries.md) is fixed when a try is sent, so time in sockets and proxies was not counted.

**Other ways.** To repeat a try that was slow would never end on a slow link, and can't undo the creation of a group.

**Cost.** 8 bytes in each pulse without outcomes. The start is early by the delay of the quickest pulse, and by as much as that node's clock is behind. So `now` and `until` [have a bound of their own](now-counts-from-a-late-arrival.md). At a node of the last release, all still counts from a late arrival.

**Test.** `TestPackages`, each package's "a duration counts from the call, though that is slow to arrive".
