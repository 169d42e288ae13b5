# Go clients that put to one key take turns, a commit each

**Open.** Rank 353: When several Go clients put to one key without `IfRevision`, one succeeds in each commit's round trip, and the others try again. Beyond that rate, puts to the key queue up. Nothing is lost. Write a busy key through one client, whose puts don't wait for each other, or append to a stream.

**How it showed.** With skewed keys, values carried far fewer puts than etcd in [the comparison](../../docs/comparison.md), while cores were idle. In the simulator, 32 puts to one key take 2.1 ms from one client, and 55 ms from 32.

**Cause.** A put that was given up must not replace a later one. So each carries `max_revision`, which is how far its client has seen the shard. If another client has written the key since, the shard answers `OVERTAKEN` (`cursors.mayReplace`), and the client makes a new write (`clientcore/replace.go`). The first of those to arrive overtakes all the others again. The comparison's adapter only calls `Put`.

**What could be done.** Neither was tried. Without the bound, a late put could undo the one that its caller next made through another client. The shard could instead hold overtaken puts, ask their clients whether they still wait, and commit those together in order of arrival. That is a new safety rule, and needs the model first.

**Test.** `TestManyClientsPutToOneKeyAboutAsFastAsOne` is expected to fail.
