# Another team's group kept a token from starting its own from now

**Fixed.** An independent test of the clients gave a token every documented right. It was denied a group over `orders/` from now or a time, once someone had a group named `orders/on-payment` over streams that it may not read.

**Cause.** To find a shard's end, the client lists the groups whose names have the streams' prefix, as the cheapest linearizable look-up. A list needs the right to each listed group's streams.

**Fix.** It pads the prefix to a length that no group's name has, so the list is empty. That works with nodes of every release. A scan would do too, but may read far back for its one event.

**Test.** `TestAGroupStartsFromNowBesideAnothersThatIsNamedLikeItsStreams`.
