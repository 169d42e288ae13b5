# While a member is down, dead leases can fill a shard

**How it showed.** An independent test stopped one node of three, and registered 25 instances a second with 60 KB of metadata and a TTL of 1 s, in a shard of 32 MiB. The 555th was refused after 22 s, and so was a put 8 s later. Release 0.4.0 took all 750.

**Cause.** [Every silent lease is held while a member is absent](holders-cut-off-long-after-a-node.md), and a held lease is charged like a live one. By calculation, the default 256 MiB and five minutes take about 1,400 deaths a second in one shard, or 190 with 4 KiB of metadata. One token gets half of that.

**Fix.** A write that would fit without the held leases is taken, and those that were marked first then expire until it does fit (`registry/giveway.go`). The shard's room decides that, so it holds for registrations, values, saved cursors, timers and groups alike. A write that would not fit even so ends no lease. Only marked leases without a linger give way, so none ends before a whole TTL.

**A regression.** At first leases expired until the write fitted by its own rule. An independent test had one timer end 173 of 450 live leases, since timers may fill only half of a shard. An independent review found that a tenant at its share ended other tenants' leases. Now they expire only while the shard is over its whole limit, or their own tenant over its share.

The expiries follow the write in the log, since it has its offset before it is judged. A failover between the two leaves the shard one write over its limit, until the next write that needs room.

**Cost.** A live holder that is cut off can lose its incarnation before `--away-after` while its shard is full, also to another tenant's writes. [Promise 37 says so](../amended-promises.md#37-held-leases-give-way). A full shard walks its leases once more in each sweep in which a write lacks room.

**Tests.** `TestHeldLeasesGiveWayWhenRoomIsShort`, `TestATimerEndsNoHeldLeaseWhileTheShardHasRoom` and `TestATenantPaysForItsShareOnlyWithItsOwnEntries`.
