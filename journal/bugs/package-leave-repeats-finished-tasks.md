# A package's clean leave repeated finished tasks if one node was out of reach

**Found by** an independent test of groups and timers.

**How it showed.** A Node.js member drained, finished its task and exited 0, while only its way to one node was cut. The task ran again a TTL later.

**Cause.** The leave's one `Acknowledge`, which carries the last outcomes, had all of its 2 s at the silent node. And `close` waited for no member while the client was between two nodes. Python was built alike.

**Fix.** A leave has the 6 s that the guarantees state, and a node a third of that, or of what the lease has left. The member then resumes elsewhere, and leaves there. `close` waits for that, with or without a node. At the end of `asyncio.run`, when the client no longer looks for nodes, the member tries the addresses in turn.

**Cost.** Closing a client that has a member takes 6 s if no node answers.

**Test.** "a member leaves through another call if its node is silent", in each package's own tests.
