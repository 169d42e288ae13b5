# Keyed registrations can stop their token's keyed appends

**Open.** Rank 320: A token that makes far more than 370 registrations a second with idempotency keys in one shard can stop its own keyed appends there for minutes. Slow the registrations, or append with a producer.

**How it shows.** An independent check of the promises found it. One token flooded a shard with keyed appends, and made keyed registrations beside them. With 120,000 registrations no keyed append was stored for about 24 s, and with 550,000 none for 125 s, until the run ended. [The limits](../../docs/limits.md#state) promise paced appends half their rate. No key was dropped early, and repeats, writes without a key and another token went on.

**Cause.** In `hasRoomForKey`, a registration takes any free part of its token's share before it uses the reserve. That includes the room that pacing has set aside for later appends, which then wait until keys expire.

**Why it is open.** No fix was tried. Pacing registrations as well would refuse some that succeed today, and a flood of them would still compete with the appends for each key that comes free. Counting the two kinds apart needs the key table, which is in checkpoints, to know each key's kind.

**Test.** `TestKeyedRegistrationsDoNotStopTheirTokensKeyedAppends` is expected to fail.
