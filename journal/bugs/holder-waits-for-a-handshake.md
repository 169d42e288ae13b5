# A holder that had to reconnect lost its lease while its TLS handshake waited

**How it showed.** In a test with three real nodes, a crowd's handshakes were kept from finishing for 5 s, as if they got no CPU. A holder with a TTL of 3 s dialled meanwhile, and its lease expired. A later review's [real flood](strangers-keep-the-dead.md) cost all of eight such holders their leases without the fix, and none with it.

**Cause.** Handshakes compute on [a quarter of the threads](crowd-of-tls-callers.md), so that the node stays well. It then read all its connections on time, and took that for proof that the holder was silent.

**Fix.** The wait of the oldest handshake counts as being behind on all clients (`server/loop.go`). One that comes in many small pieces doesn't count.

**Test.** `TestAHolderThatWaitsForAHandshakeKeepsItsLease` failed before.

**Cost.** A handshake shows no token, so a flood of them, from anybody, holds the expiry of every tenant's leases at that writer for as long as it keeps one waiting for 500 ms, which [kept the dead listed](strangers-keep-the-dead.md) until they were marked instead. Answers and status say `overloaded`. A node tells no other writer of its own wait, since the holder can go to that one.
