# TypeScript's renewal thread knew only the given addresses

**Found by** an independent test of the clients, by reading.

**How it showed.** Once the given node was gone, the thread that helps a slow event loop renewed nothing, though the client had learnt the other members.

**Cause.** The thread has a client of its own, which began with the program's options.

**Fix.** The program's loop tells it each list of members that it learns. Python's thread shares that list already.

**Cost.** None.

**Test.** `TestPackages`, "thread without the given node".
