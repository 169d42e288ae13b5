# A replaced disk that was put back full made its node exit

**How it showed.** An independent tester found it. An empty disk joined in a node's place, and the old one was then put back with no free block and no ballast. The node learned that it was replaced, and exited with `drawing a new identity: gave up waiting`, in 3 runs of 3.

**Cause.** Drawing an identity doesn't wait for room, since nothing could interrupt it, and the server took its error as fatal.

**Fix.** The server tries that boot again every 2 s, and logs once that it needs room.

**Cost.** The node's port is closed while it waits. A node whose directory is empty, or has lost both identity files, still exits if there is no room at all. The documents had not said so, and now do.

**Test.** `TestAReplacedDiskThatIsFullWaitsForRoom`.
