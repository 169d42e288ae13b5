# After an outage, a client's keyed appends to new streams never again waited for room

**How it showed.** In an independent review, keyed appends to 4,096 streams of one shard timed out in flight. From then on, appends to other streams were sent without `wait_for_key`, however many succeeded. A full table of keys would have failed them at once.

**Cause.** The queue of appends that may wait [notes such streams](given-up-append-stored-late.md), and at that bound took no others. Only an answer to one of its own appends clears the list, and a client that doesn't use a stream twice gave it none.

**Fix.** Beyond the bound, the queue takes a new stream whenever it is empty.

**Test.** `TestAppendsWaitForTheirKeysAgainAfterAnOutageOfManyStreams`, which failed before.

**Cost.** While the outage lasts, the list can grow by one name for each timeout that passes.
