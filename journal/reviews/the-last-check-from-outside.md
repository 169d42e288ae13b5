# The last check from outside

An independent check ran each node as a process with its own network namespace and ext4 file system, recorded what clients sent and got while nodes failed under load, and held the record to [the promises](../../docs/promises.md). [The patch](outside-checker.patch) has the changes to the checker since b18acb5.

So far no run has lost an acknowledged write, given a wrong read or watch, or ended a lease early. That covers TLS with tokens, packs, the archive, groups, locks and values, at 2d3205d8, 6f275dcd and c66b32bb. It found [one bug](../bugs/leaving-member-held-up-the-exit.md). The upgrade, and the result for each promise, are still to come.
