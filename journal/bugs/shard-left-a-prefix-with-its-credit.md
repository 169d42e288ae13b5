# A watch of a prefix stopped for good at a node that a shard had left

**Fixed.** The node gives back the credit of a batch that it drops.

**How it showed.** Seeds 7006395 and 7018259 at 2d3205d8 failed L4. In the first, a watch of all streams stayed at one offset of shard 0 for 30 s in a healthy cluster. Its progress marks rightly said that its staleness was unknown, and it skipped nothing.

**Cause.** The shards that one node serves to a prefix share their credit. An event is charged when it joins a batch, which may wait some milliseconds. Shard 1 moved home, the client dropped that part, and the node threw away a batch of two events. The client gives credit back only for what it gets, and only once half of the window is used. So the node had none left, while the client counted over half. With the default window that takes 32 KiB of dropped batches, over the life of one subscription.

**Options.** Sending the batch first would also square the counts, but the client would only discard it. A subscription to one shard is not affected, since its credit ends with it. Pages that are read to catch up are charged as they are sent, and snapshots cost no credit.

**Tests.** `TestAShardThatLeavesAPrefixTakesNoCreditWithIt`. Both seeds pass at 2d3205d8 with this change alone.
