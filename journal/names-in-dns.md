# One DNS name for each service

**The problem.** At b18acb5 a dot in a query stood for a slash or for itself, and the zone answered with whichever spelling had instances. So `shop.eu.web.tideline` gave the addresses of `web/eu/shop` to callers of `web/shop.eu`, whenever that had none. A live `shop/OrderService` got an empty answer with authority, since queries are folded to small letters. One endpoint that was a URL or lacked a port made its whole service SERVFAIL, and `0.0.0.0` was handed out. An independent review showed each on real processes.

**The options.** None was timed: the question is which answers are right.

| option | why not |
| --- | --- |
| Keep looking up every spelling, and fold case too | A name's meaning depends on which services are live. That is the bug. |
| Refuse to register a name that collides in DNS | Services are in different shards, so no check is atomic, and the collision may come after one has gone. It also limits those who use no DNS. |
| A dot inside a label (`shop\.eu`) | It works, and still does, but glibc and most libraries can't send it. It does nothing for capitals, which resolvers change at random. |
| **An escaped label, of letters, digits and hyphens** | Chosen. It breaks the plain spelling of services with a dot, which is in the changelog. |

**Why an escape is not enough.** Somebody who doesn't know of it asks for `OrderService.shop`, which is the name of the empty `shop/orderservice`. An empty answer would be true and would mislead. So the zone looks for a live lookalike before it gives one, and fails with the right name as an extended error. Capitals rule out trying each spelling, so it lists the published prefixes.

**What that costs.** An empty answer needs every shard, and a listing of all published instances, which queries share for a second. It replaces up to 16 look-ups for each query of a long name: an answer with instances now always takes one. If the zone comes to answer from a view of the prefixes, the listing can go.

**Odd endpoints** are left out, and the query fails only if none is left. Refusing them at registration would not help a cluster that has them already.

**Tests.** `TestAnswers`, `TestAFailureSaysWhatToAskFor`, `TestEmptyAnswersShareOneFreshListing` and `FuzzNames`, in `nameserver`.
