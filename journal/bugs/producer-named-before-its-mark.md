# A producer that named itself and then waited for its first mark, as the rules say, had its call ended

**Cause.** The gateway wanted a mark in the message that named the producer.

**Fix.** It wants one only with the first appends.

**Test.** `TestProducers`, "it can be named before it has a mark". **Cost.** None.
