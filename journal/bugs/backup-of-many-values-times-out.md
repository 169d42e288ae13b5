# A backup failed if all shards' values took longer than one timeout to read

**Fixed.** Each piece of a shard's state has its own timeout.

**Found by** an independent test of backups over a slow link.

**How it showed.** A backup that the command made itself, of 180 MB of values at 100 Mbit/s, failed after 10 s and blamed a healthy node. It now takes 23 s. a2e46cfa fails there too.

**Cause.** `CutShards` read every piece of every state under one timeout, as [`tideline groups`](groups-times-out-with-200-groups.md) did its groups. A backup that a node makes had the same bound, of 30 s.

**Cost.** None.

**Test.** `TestEachPieceOfACutHasItsOwnTimeout`.
