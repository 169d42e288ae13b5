# A package's watch missed events from after its stated start

**How it showed.** An independent test of the clients asked a watch for its first event, and then appended. 5 or 6 of 600 watches never got the event.

**Cause.** The reference put the start at the asking, but a node fixes it when it serves the call, and the append could get there first.

**Fix.** A client's appends to the watched streams wait until the watch's first event has come. No client can order another process's writes against its asking, so for those the reference now gives the first event as the start. That matches Go, where it is the call's return. Starting at a time was rejected, since it delivers earlier events too. So was holding all appends, since one dead shard would then stop them all.

**Cost.** Such an append waits a round trip. Under a watch by prefix it waits for every shard, and is refused at its timeout if one is down.

**Test.** `TestPackages`, "awkward node".
