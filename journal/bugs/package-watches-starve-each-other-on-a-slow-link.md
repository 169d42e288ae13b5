# A package's watches starved each other on a slow link

**Found by** an independent test of the clients.

**How it showed.** Twenty watches with events of 200 KB shared 1 Mbit/s. They filled the link with events that they threw away, and got few or none.

**Cause.** A watch that waited 5 s behind the others took that for its node's silence, and called again. In Python the pulse waited behind those events too, so the client left one node after another. TypeScript counts arriving bytes as a pulse, but grpcio doesn't show them.

**Fix.** A silent watch first asks whether its call is behind. It starts a watch of nothing, whose refusal takes the same way as events, and goes on waiting if that is late or comes in a full message. Once three nodes in a row have soon fallen silent beside its watches, a Python client gives those a connection of their own. In 80 s, Go, TypeScript and Python then got 33, 42 and 37 events.

**Tried.** Not reopening Python's pulse when it is stale changed nothing.

**Cost.** A watch that is really silent goes elsewhere a round trip later, and not at all while its call is behind.

**Test.** `TestPackages`, "watches on a slow link".
