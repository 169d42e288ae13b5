# A late request undoes nothing

## The problem

[A write says what it replaces](writes-say-what-they-replace.md), but that held for only three calls. Independent tests held one request in a proxy for a few seconds, and found seven that undid a later write. The worst [erased acknowledged events](bugs/late-delete-erases-later-events.md).

Two things were missing. The state has no revision for a stream, a fence or a group. And callers of a gateway, the two packages among them, could not say how far they had seen a shard.

## Judging a name without a revision

These were weighed by reading, and only the last was built.

| option | why, or why not |
| --- | --- |
| The client reads the stream's head, and names it | It needs the right to read. It fails after a loss or while the archive is down, where a deletion must still work. |
| The writer looks the head up, as for a conditional append | It fails in the same places, and does nothing for fences and groups. |
| A revision in each machine's state | Three changes of format, which would have to wait for `upgrade finish`. A revision for every stream is memory without a bound. |
| **The writer takes the name for changed just now, and follows it from then on** | Chosen. It needs no disk and no format, and one piece of code serves all three. Forgetting a name, at a failover or beyond 4,096 of them, costs only another attempt. |

The price is that the first attempt is refused unless it has seen the whole log.

## A busy stream

A stream that changes in every round trip would overtake its deletion for ever. A starving put would have been overwritten anyway, but a runaway stream is just what one wants to delete.

| option | why, or why not |
| --- | --- |
| Delete only what the client had seen | That is a trim. The name would not be new, and watchers would hear of a deletion after events that remain. |
| Trust an attempt until its deadline | A caller can cancel, or be killed, before that. |
| **Have the other appends wait** | Chosen. Only that guarantees progress. Claims on names once [held up a gateway](bugs/contested-name-holds-up-a-gateway.md), so the wait begins only at a second refusal within 0.4 s, ends with the deletion or after 0.4 s, and can't begin again for as long. Safety doesn't depend on it. |

Those fixed times starved [a far client](bugs/far-client-cannot-delete-a-stream.md), and now follow its round trip. A gateway [holds back its own callers](bugs/package-cannot-delete-a-busy-stream.md), and [updates wait for a registration](bugs/register-starves-behind-updates.md).

## Callers of a gateway

They give `seen`, which begins at 0 and comes from the last conflict. It is the Go client's `max_revision`, with the loop in the caller. A mark would have done, but costs a call even where the first try would succeed.

A producer's own writes don't overtake each other, since they are numbered in order. That is false of a gateway, which numbers a late call after its caller's next. So such a write says `relayed`.

## What is left

- A gRPC or HTTP call that names nothing applies to what it finds, unless it would shorten a retention or free a lock.
- A writer of the last release ignores the bound on a stream, a fence or a group.
- Nothing waits for [a caller whose round trip is over 1.6 s](bugs/very-far-client-cannot-delete-a-busy-stream.md).
