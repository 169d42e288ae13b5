# A dead shard delays all of a package's appends once 2,048 more have followed

**Open.** Rank 349: In TypeScript and Python, an append to a shard that is down holds up the client's appends to other shards once 2,048 more have followed. Give urgent streams their own client.

**Found by** a review of the documented limits.

**Cause.** A client is one producer, with one floor for all shards. It must stay near that floor, or [resent appends have unknown outcomes](../producers-in-pipelines.md).

**No fix has been built.** Running further ahead trades this delay for those outcomes, and stops again once 4,096 appends to the dead shard fill the node's window for the call. A fix needs a producer and a call for each dead shard, and so needs the packages to know a stream's shard.

**Test.** [This script](../../test/open/testdata/packages/dead-shard-delays-a-packages-other-appends.py) shows it in the TypeScript package's producer, without nodes.
