# One package for requests, and an origin in place of context values

## The problem

The gateway serves gRPC and HTTP through the Go client. What it knew of its caller (`seen`, a TTL, a revision, a memory budget) reached that client through `context.Value`, and so did three flags of restores and commands. A review pointed out that an option which is forgotten there still compiles. And the checks and encodings were methods of `client.Client`, so the gateway could not use `clientcore` for its busy calls without writing them again.

## The design

`internal/request` is pure. It has the checks of arguments, the parsing of cursors and marks, the requests for appends, renewals, values, fences, trims and deletions, and the reading of conflicts. What a call needs to know of its caller is a `request.Origin`.

A `client.Client` is now a shared driver and an origin. `client.OnBehalfOf` returns one with another origin. The zero origin returns the same client, so an append allocates nothing more, which `TestAdmittingAPlainAppendAllocatesNothing` checks. Any other costs one allocation, where a context value cost one or two.

| option | why not |
| --- | --- |
| An `Origin` parameter on each method | It would double the public methods, or show every user an argument that only the gateway has. |
| A hook in an internal package, set by `client` at start-up | It hides `OnBehalfOf` from the documentation, at the price of `any` and a global. `NewLocal` is exported for the same user already. |
| Move `Ack`, `Instance` and `Cursor` too, and leave aliases | `go doc ./client` would no longer show their fields. |

## What is left

The gateway still makes every call through the client. Registrations, reads, look-ups and watch events are still encoded and decoded there, since they are in terms of its public types. The guard still keeps its own record of a call in the call's context, because gRPC gives a handler nothing else.
