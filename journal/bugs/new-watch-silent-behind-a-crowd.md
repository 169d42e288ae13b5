# A new gRPC or HTTP watch can be silent for over 5 s behind its token's other new watches

**Open.** Rank 364: While one token begins hundreds of prefix watches at a node, its new gRPC or HTTP watches there can wait for over 5 s, and are silent meanwhile unless they set `waiting`, as the packages do.

**How it shows.** [An independent review](../reviews/of-waiting-pipelines-and-turns.md) found it. Promise 32 says that such a silence means that the node hears from none of the watch's shards. On three real nodes with 256 shards and no fault, one node was given 900 prefix watches at once, and then 20 of a stream. In two runs, 1 and 3 of those 20 had their first event after 6 to 12.5 s. With 600 prefix watches, none took over 3.8 s. The machine's load average was over 400. A watcher that follows the rules goes to another node, and misses nothing.

**Cause.** A token's subscriptions are [paced](subscriptions-made-at-full-speed.md), and its gRPC and HTTP callers at a node are one session. A watch sends nothing while its subscription waits in that session's part of the line, or gets Busy. Since [sessions take turns](one-line-for-all-new-watches.md), one that has many waiting is also overtaken for as long as the token's others keep the line busy. We saw that only in the inbox.

It takes a node that is short of CPU. With enough, the last of 1,900 prefix watches began after 2.6 s.

**What was tried.** Without the pace, a crowd costs the node its shards. A watch that has yet to begin has no cursor to put in a `PROGRESS`, and callers take a first event to mean that it has begun. So the only other answer is an error. Two ways were built, and given 1,500 HTTP watches of 256 shards at a node with a thirteenth of a core. Refused callers called again. Each had two runs.

| | watches that began | longest silence |
| --- | --- | --- |
| As it is | all, in 12 and 24 s | 12 and 24 s |
| End a watch that hasn't begun in 4 s | 209 and 1, in 45 s | 9 s |
| Let 32 begin at a time, and refuse one that has waited 3 s for that | 829 and 896, in 45 s | 11 and 16 s |

The refusals and repeats take the CPU that the watches need, and such a node can't even refuse within 5 s. Neither was kept.

**What is fixed.** A watch that sets `waiting` gets the event `WAITING` every 2 s until its first, for up to a minute, unless the node can't get its shards served. It has to ask, since a caller that doesn't know the event would take it for the start. Both packages ask, and [start their watches in turn](crowd-of-watches-got-nothing.md).

**What is left.** A caller that doesn't ask hears nothing. And the gateway's session is still overtaken by its token's others, so its subscription may lose its place after 6 to 8 s.

**Another silence, not traced.** In an independent test at 73d333f0, one gRPC watch of a service, of 3,158, was silent for over 5 s in a calm and idle cluster. That breaks promise 32 too, and is not this cause: the watch had had a pulse every 1.9 s until then. It came 11 s after a storm of faults, and its shard had not moved. A second try with 400 HTTP watches had gaps of 3.3 s, and none of 5. No test shows it.

**Tests.** `TestAWatchInLineGetsWaitingOnlyIfItAsks` has the pulse. `TestANewWatchBehindItsTokensCrowdIsNotSilent`, which doesn't ask, and `TestASessionWithManySubscriptionsIsNotOvertakenForLong` are expected to fail.

**A silence that may be another bug.** [The last independent check](../reviews/the-promises-at-0268506d.md) saw it once among 8,960 looks at a watch's pulse, in its `tls` schedule.

Both of those silences fit [another bug](marks-pass-over-old-sessions.md), which is fixed.
