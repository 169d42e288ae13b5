# A large TypeScript append on a slow link starts over, if the client also has a busy watch

**Open.** Rank 322: On a slow uplink, a TypeScript client that has a busy watch starts a large append over again and again, and it may time out as unknown. Give the watch a client of its own.

**How it shows.** An independent test of the packages appended 4 MB at 4 Mbit/s, beside a watch of 100 kB a second. Three runs took 20 to 28 s and three timed out, against 9 s without the watch. [This script](../../test/open/testdata/clients/typescript-append-beside-a-watch-on-a-slow-link.py) shows it. It is what [an earlier fix](typescript-large-append-on-a-slow-link.md) left.

**Cause.** The connection may receive only 64 KiB ahead, and the client's grant of more waits in its socket behind the append. The watch uses up the window, so the node can't send its pulse, and the client leaves it as silent.

**What was tried.** With a window of 4 MiB the test's append took 9 s. But large answers could then wait ahead of the pulse on a slow downlink, which would move the fault there. A connection for the pipeline alone was not tried: its pulse would no longer show that the connection of the other calls is alive.

Two more ways were read, and not built. Only the connection's window needs to grow, but grpc-js 1.14 sets it and each call's with one option, and a window of megabytes for every unread watch is too much memory. Any bytes from the node could count as its pulse, but the node's window for the connection is 4 MiB, so it may send none for a megabyte of the upload.

**Test.** `make test-open BUGS=typescript-append-beside-a-watch-on-a-slow-link` expects the script to fail.
