# A caller may have its appends shed in a lasting overload

## The problem

After a burst of three times the capacity, [the backlog lasted 39 to 58 s](bugs/overload-drains-slowly.md), and every later append waited for it. A backlog must be served or refused. A review refused new appends once a client's oldest had waited 200 ms. That drained in 6 s, but acknowledged half as many.

## What was built

`AppendOptions.ShedAfter` refuses an append that has waited so long for credit, and was never sent (`clientcore/shed.go`).

- **The oldest goes, and not the newest,** so a line is never empty while the node has room.
- **The node says when** (`flow/lasting.go`). Its grants call an overload lasting once it has rationed for 3 s, unless a member is down or no append has arrived for half a second. Those excuse a backlog for five times their length, up to 30 s. An excuse lapses once no member has rationed for 3 s. At first a node went by its own rationing alone. One that had restarted got its shards and their backlog later than that, and had appends shed on some seeds of `TestNothingIsShedAfterAnOutage`.
- **A client that sheds asks for more than its line holds.** With grants no larger than a short line, the extra `Want`s cost 8% of the appends on six seeds of the story. Now it carries as many as a client that waits.

With `shed_after` at 250 ms, and the bursts cut to 15 s:

| | backlog gone after | acknowledged | mean rate in the burst | against the best second |
| --- | --- | --- | --- | --- |
| `overload/links.json`, one run | 0.4 s | 27,530 of 72,312 | 1,348 a second | 95% |
| the same burst, in a run that shed nothing | not within 6 s, when 40,832 waited | 48,887 of 72,009 in the end | 1,331 | 94% |
| `overload/cpus.json`, three runs | 0.5, 0.5, 0.6 s | 1.24, 1.13 and 1.26 of 2.65 million | 74,000, 66,000, 75,000 | 76, 79, 81% |

So the cluster is as busy while the burst lasts, and acknowledges fewer in all, since it no longer works through the next minute. On CPUs the aim of 90% is missed. Earlier runs without shedding had 55 to 81%.

## Why it is off by default

A bulk producer and a caller that can't slow down make the same calls: each calls `AppendAsync` as fast as it is let. A bulk load is a lasting overload on purpose, and programs written for 0.4.0 expect it to wait. We looked for a sign that tells them apart, and found none.

| idea | why not |
| --- | --- |
| A bulk producer fills `MaxPendingBytes` before its line is old. | Not one that reads a file at one and a half times the capacity, or keeps a window of its own. |
| Block `AppendAsync` once the line is old. | The backlog moves into the caller, and lasts as long. |
| A short deadline. | It also fails appends in a failover. |
| Newest first. | It breaks a stream's order. |

All four are reasoned. The two overload workloads now have `shed_after`, since their callers never slow down. Without that key they behave as before.

## Wrong guesses

- **The client could tell an outage from an overload** (in git history, "clientcore: let a caller have appends shed"). It took a silent link, a gap in acknowledgements or a run of new writers for a fault. That passed the stories. But on real processes an overload begins with a second or two of silence, and with false alarms, so nothing was shed for 11 s in one run, and nothing at all in two others.
- **The bench had one worker for 170,000 appends a second,** since it went by the usual rate. Its own lag of 6 s passed for a backlog. It now goes by the largest burst.

## What is left

gRPC callers and the packages have no such option. A bulk producer whose share is under `MaxPendingBytes` in each timeout, about 1 MB/s by default, still has appends time out.

**A default was looked for again, and not found.** After a burst, a backlog can go in 3 s only if most of it is refused. So a default must pick whom to refuse, and the library sees the same calls from a caller that can wait and from one that can't, even if it blocks both for a moment. Refusing only what would time out anyway leaves a line that is still a whole timeout long. Serving the newest streams first breaks the order of a producer's sequence in each shard. These too are reasoned, and nothing was built.
