# A write says what it replaces

## The problem

A caller gives up an update, a saved cursor or a registration, and makes its next. The first then arrives, and undoes the second. A tester saw that for up to 154 of 160 [updates](bugs/abandoned-update.md), and for 2 in 100 [registrations](bugs/abandoned-registration.md).

Three rounds of guards narrowed it: `seen` on each attempt, a table of the latest overwrites, claims on contested names, and a gateway that turned calls away after a freeze. None could close it. A gateway that hasn't noticed its caller leave has exactly what a new call would give it. The claims also [held up a gateway's other writes](bugs/contested-name-holds-up-a-gateway.md) for up to 4.9 s.

## The rule

Instances and saved cursors have a revision: the offset after their last change. The caller supplies the missing fact.

| the write has | it replaces | otherwise | who sends it |
| --- | --- | --- | --- |
| `revision` | exactly that revision | `CONFLICT`, with the present value | gRPC and HTTP callers, `UpdateIf`, `IfRevision` |
| `replaces` | exactly that incarnation, or a free name | the same | the same, for a registration |
| `max_revision` | anything that its client had seen when it sent this attempt | `OVERTAKEN`, and the client makes a new write if the call is still under way | the Go client, the commands, and a gateway for a bare registration |
| none, an update | only the registration itself | `CONFLICT` | bare gRPC and HTTP calls |
| none, a cursor | only one that it is at or beyond | `CONFLICT` | the same |

## Options

| option | why, or why not |
| --- | --- |
| The Go client caches each name's revision, and names it exactly | It needs a cache without a bound, a second round trip for every name that is new to it, and its own concurrent saves conflict. An upper bound is as safe: whatever is written after a call has ended lies beyond all that the call had seen. |
| **An upper bound, `max_revision`** | Chosen. It is the old `seen`, judged against the revision and not a side table, so programs that send `seen` keep working on the same code. |
| Answer an overtaken write `RETRY`, as before | It keeps its place in the producer's order, so a contested name blocks the rest. Moving it is unsafe while an earlier attempt may yet be numbered. So the refusal is a record, and final. |
| Keep the claims, so that no write starves | A ticket can't replace them: a rival's later write and the caller's own next one look the same, so only blocking the rival guarantees progress. But a write starves only while others overwrite the name more often than once a round trip, and would itself have been overwritten as soon. It then ends as refused, or unknown, at its deadline. |
| The gateway compares cursors, by reading and then naming a revision | No new code in the node, but two round trips, and it starves beside a consumer that saves without a pause. `TestASavedCursorIsNotOvertakenForEver` is that case. So the encoding moved to package `place`, and the writer compares. |
| Let a bare call delete a cursor | A late one would erase a consumer's progress, which is no move forwards. It takes a revision. |
| Refuse a bare registration of a live name | Safe, but every restarted gRPC instance would be refused until its old lease ended. It keeps its meaning, and the guards that protect it: `max_revision` at the gateway, and the rule after a freeze. |

## Figures

25 clients wrote one name without a pause for 8 s, on three real nodes that shared four cores with them and with other work. Each row is three runs, and no call failed.

| write | writes | fewest by one client | p99 | longest |
| --- | --- | --- | --- | --- |
| A cursor, from the Go client | 3,732 to 4,053 | 97 | 376 to 427 ms | 1.1 s |
| A registration, from the Go client | 3,873 to 4,023 | 105 | 380 to 424 ms | 0.9 s |
| A cursor without a revision, over gRPC | 36,577 to 52,221 | 1,322 | 11 to 15 ms | 82 ms |

With claims, [an earlier run](bugs/abandoned-update.md) of 25 clients on one cursor had 1,354 saves, and a wait of over 5 s. It was not repeated beside these. Each overtaken attempt now costs a refusal in the log, so n rivals write up to n records for each change.

## Traps

- **A deleted cursor has no revision.** A late save from the Go client would bring it back. The shard remembers its last 1,024 deletions, and takes any other absent name for deleted at the newest that it has forgotten. One number for the whole shard was the first idea, but a tenant that deleted cursors without a pause would then keep others from creating any.
- **The right to write doesn't include the right to read.** A conflict gives a token without it only the revision.
- **A mark of an unheard lease is an `Updated` record.** It must not move the revision, or a holder's update would conflict with the cluster's own record. The revision is therefore inside the encoded instance, and set only by updates.
- **Old data has no revisions.** An old instance is at its incarnation, so one more bare update is taken. A cursor from an old checkpoint is at revision 1.

## What is left

These were the contract of a call that left something out. Since then, [such a call is refused](bugs/late-put-undoes-the-next.md) unless its name is free.

- A bare registration that is late replaces the live incarnation, unless a node has noticed that its caller left.
- A late registration of a name that is free is listed for one TTL.
- A late bare save can move forwards a cursor that was since moved back, or bring back one that was deleted. So can one that names revision 0.
