# A replaced disk that was put back full made its node exit

**How it showed.** An independent tester found it. An empty disk joined in a node's place, and the old one was then put back with no free block and no ballast. The node learned that it was replaced, and exited with `drawing a new identity: gave up waiting`, in 3 runs of 3.

**Cause.** Drawing an identity doesn't wait for room, since nothing could interrupt it, and the server took its error as fatal.

**Fix.** It waits for room like any other write, and a stop ends that wait by closing the store.
At first the server tried the whole boot again every 2 s. An independent tester of that found that each try left a failed database open: 1 MB and 2.5 descriptors a second. With the tester's patch, memory and descriptors stayed level for two minutes.

**Cost.** The node's port is closed while it waits. A node whose directory is empty, or has lost both identity files, still exits if there is no room at all. The documents had not said so, and now do.

**Test.** `TestAReplacedDiskThatIsFullWaitsForRoom`, which now wants a single boot to wait. It doesn't measure the leak.
