# `vouch` said that the cluster goes on, and advised a removal, while shards stayed down

**How it showed.** An independent tester found it. With two of seven nodes absent after a power cut, 5 of 32 shards stayed down. Following the advice removed a node whose disk could have brought them back.

**Cause.** The command never looked at what had come of vouching, which doesn't help a shard with two replicas absent.

**Fix.** It waits for every shard to serve. If they don't, it says how many do, and to remove no node yet.

**Test.** `TestVouchAdvisesNoRemovalWhileShardsStayDown` (slow). The tester's script now gets that advice, with two nodes absent and with three.

**Cost.** The command takes up to 5 s longer.
