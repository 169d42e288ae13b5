# An append that had timed out could be stored after its client's next one to that stream

**How it showed.** In an independent review, a forwarder held an append until its caller had given it up. The caller's next append went by another node and was acknowledged, and then the first was stored behind it. One of the two was asynchronous and had a key. The table of keys need not be full.

**Cause.** A shard turns a late attempt away because it has numbered a later write of the same producer. But [appends that may wait for their keys](full-table-of-keys.md) have a second producer, and a stream changed between the two as soon as its appends had ended, whether or not they could still arrive.

**Fix.** After an append ends with an attempt at large, its stream stays with that producer until a later write of the producer is committed. Appends that were waiting in the other queue move over (`session/keys.go`).

**Tests.** `TestAnAppendThatWasGivenUpIsNotStoredAfterALaterOne` and `TestAStreamKeepsTheOrderOfItsCallsWhicheverOfThemTimeOut`. Both failed before. The second also failed with each of four parts of the fix taken out.

**Cost.** After an ordinary append times out, its client's keyed appends to that shard may not wait for room until another write there has its answer, as a rule for one round trip. If the table is full just then, they get `ErrKeysFull`. So it is too while 4,096 streams of a shard have keyed appends at large, for all but [one new stream at a time](appends-never-waited-again.md).
