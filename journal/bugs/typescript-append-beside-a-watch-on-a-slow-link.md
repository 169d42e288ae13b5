# A large TypeScript append on a slow link started over, if the client also had a busy watch

**Fixed.** The client's connection has a window that never runs out, and each watch has [credit of its own](../grpc-batches.md).

**How it showed.** An independent test of the packages appended 4 MB at 4 Mbit/s, beside a watch of 100 kB a second. Three runs took 20 to 28 s and three timed out, against 9 s without the watch. It is what [an earlier fix](typescript-large-append-on-a-slow-link.md) left.

**Cause.** The connection could receive only 64 KiB ahead, and the client's grant of more waited in its socket behind the append. The watch used up the window, so the node couldn't send its pulse, and the client left it as silent.

**The fix.** A wide window had been tried, and had two faults, which are now gone:

- grpc-js sets the connection's window and each call's with one option, so every unread watch could hold megabytes. Watches now share one call that is always read. Members, and watches at a node of 0.4.0, have connections with the narrow window.
- Large answers could wait ahead of the pulse on a slow downlink. Now 1,000 bytes from the node in 100 ms count as its pulse.

A watch still pauses while its own credit waits behind the upload.

**Test.** `TestPackages`, "watch beside an upload", has a node that hears no grant at all. The tester's script took any second connection for a move, which a standby no longer is. A version with real nodes that counted the moves themselves (in 73c8af28) failed with the old package, and passed 22 of 23 runs with the new one on three overloaded cores. It was not kept, since a node that stalls for 400 ms fails it too.
