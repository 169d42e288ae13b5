# The simulator wanted a founding to end on disks that were too small for its map

**How it showed.** The simulator, seed 945030601: seven nodes with 16 shards were not ready 30 s after their founding, and said that their disks were nearly full.

**Cause.** The mistake was the scenario's. It had drawn disks of 16 KiB, and ten restarts in the first second, which made 80 versions of the map. The disks held no record and no checkpoint, and 12 to 16 KiB of the epoch store's log, which is compacted only after 256 entries. So that store's writes found no room, and waited, as they must. The scenario gives small disks more room before it asks for progress after its faults, but did not at the founding.

A real disk keeps an eighth of itself, up to 1 GiB, for that log and the registry.

**Fix.** A founder whose writes have found no room gets a larger disk after 10 s. The limit of 30 s is the same, and so is every run whose founding takes under 10 s or has room. The product is unchanged.

**Test.** `TestAFoundingThatFillsItsDisksEndsOnceTheyHaveRoom` plays the seed, and failed before.
