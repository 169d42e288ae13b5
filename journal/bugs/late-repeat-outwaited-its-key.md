# A repeat that was made within two minutes could wait until its key had expired, and be stored twice

**How it showed.** In an independent review, with a full table of keys and no fault, an append was repeated 115 s after it was stored. It queued behind one that [waited for room](full-table-of-keys.md). That room came when the first append's key expired, and the repeat was stored as new.

**Cause.** An append could wait for 30 s, and keys were kept for no longer than the two minutes that callers are promised.

**Fix.** Keys are kept for at least 150 s, and an append waits for at most 25 s. A shard holds 2,000,000 keys, and not 1,600,000, so the rates are the same.

**Tests.** `TestALateRepeatThatWaitsBehindANewKeyGetsTheFirstAnswer`, which failed before, and a relation in `TestTheDurationsFitTheNodes`. The pipeline of 9,560 keyed appends a second was run again on real nodes: nothing failed, and it was slowed to about 2,900 a second from 80 s until 165 s.

**Cost.** Keys take a quarter more memory, and as much more of a checkpoint. That leaves the largest checkpoint room for about 10 million epochs, and not 14. These figures are worked out, not measured.
