# A package's watch missed its own client's keyed append

**Found by** an independent test of the clients.

**How it showed.** A program called `watch`, and then appended with `call`, to give an idempotency key. Up to 200 of 200 watches missed the event, with no resync.

**Cause.** Only the producer held appends back until a watch of their stream had started. `call`, `deleteStream` and `setTimer` go round it.

**Fix.** `Append`, `DeleteStream` and `SetTimer` wait for the same holds, however they are made.

**Cost.** Such a write waits a round trip after a new watch of its stream.

**Test.** "no write overtakes the start of a watch", in each package's own tests.
