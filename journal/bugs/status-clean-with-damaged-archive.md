# Status was clean beside a damaged pack that no disk had

**Fixed.** The node that tends a shard reads each evicted pack once in a scrub period, at a time that follows from the pack's digest. Each collection reads a damaged one again, until it is sound.

**Found by** an independent review of the docs and the journal.

**How it showed.** The manual admitted it, and a check of the promises showed it with a flipped bit.

**Cause.** The hourly check compared only sizes.

**Cost.** All that the disks have given up is downloaded once in a period, which is a week with a long retention. Nothing is saved: packs that were due during an outage of over two hours wait a period, and so may the report of damage after its finder has restarted.

**Tests.** `TestDamageToAnOnlyCopyShowsWithoutARead`.
