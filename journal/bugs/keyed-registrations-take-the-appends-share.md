# Keyed registrations could stop their token's keyed appends

**How it showed.** An independent check of the promises found it. One token flooded a shard with keyed appends, and made keyed registrations beside them. With 120,000 registrations no keyed append was stored for about 24 s, and with 550,000 none for 125 s, until the run ended. [The limits](../../docs/limits.md#state) promise paced appends half their rate.

**Cause.** A registration took any free part of its token's share before it used the reserve. That included the room that pacing had set aside for later appends.

**Fix.** Registrations may use only the first half of the share, from which nothing is set aside, and then their reserve. Pacing them like appends would not do, since a flood would take each key that came free.

**Cost.** A token that holds 500,000 keys in a shard gets 370 keyed registrations a second there, where it used to get up to 500,000 more at once. Keys from the reserve still count towards the share, so appends can lose an eighth of it.

**Test.** `TestKeyedRegistrationsDoNotStopTheirTokensKeyedAppends`.
