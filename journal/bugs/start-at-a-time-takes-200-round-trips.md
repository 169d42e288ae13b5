# A start at a time in every shard takes about 200 round trips in turn

**Open.** Rank 330: With 20 ms between nodes, a watch of a prefix since a time is silent for 8 s at first, and a package holds its own appends to that prefix meanwhile. From about 30 ms, a package's member can't create a group that starts at a time. Wait longer for the first event, and create such a group with `tideline group create`.

**Found by** an independent test of `since`, with 256 shards, 500,000 events and a delaying proxy before each node.

**How it shows.** A watch since `1h` gave its first event after 7.6 s with round trips of 20 ms, and after 18 s with 50 ms. That is against promise 32: a caller that resumes after 5 s of silence begins the search again for ever. So does a package's member, after 10 s. No answer is wrong. a2e46cfa is silent too.

**Cause.** `seek` and `offsetsOf` search each shard with about a dozen scans, 16 shards at a time. The gateway sends nothing meanwhile.

**What was mended.** Since [each call has one deadline](start-at-a-time-hangs-after-a-deletion.md), `group create --from 1h` failed there after 10 s, which no release did. In Go and the commands, each request of such a call has its own timeout again, unless the caller gives a deadline. The command takes 10.4 s, and succeeds. `TestEachRequestOfASearchOfEveryShardHasItsOwnTimeout` shows that.

**What was tried.** With all 256 shards at once, the watch began after 0.8 s, and the command took 1 s. That was not kept. Each scan counts 2 MiB against its token's budget, so one call would ask for 512 MiB, and its effect on that token's other reads wasn't tested. A node also lets its callers have only 16 scans wait for shards that are down.

**What could be done.** Have each writer do the search, in one look-up.

**Test.** `TestASearchOfEveryShardTakesFewRoundTrips` is expected to fail.
