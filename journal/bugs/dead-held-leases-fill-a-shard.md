# While a member is down, dead leases can fill a shard

**Open.** Rank 301: While any member is down, dead instances without a linger keep their room for up to `--away-after`. With much churn they fill a shard, which then refuses new registrations, values and saved cursors. Give short-lived instances a linger of 0.

**How it showed.** An independent test stopped one node of three, and registered 25 instances a second with 60 KB of metadata and a TTL of 1 s, in a shard of 32 MiB. The 555th was refused after 22 s, and so was a put 8 s later. Release 0.4.0 took all 750.

**Cause.** [Every silent lease is held while a member is absent](holders-cut-off-long-after-a-node.md), and a held lease is charged like a live one. By calculation, the default 256 MiB and five minutes take about 1,400 deaths a second in one shard, or 190 with 4 KiB of metadata. One token gets half of that.

**What was considered.** Nothing was built. A full shard could end the holds of its longest-silent leases, but those may be live holders that are cut off. That would break promise 37 just when a shard is full.

**Test.** `make test-open BUGS=dead-held-leases-fill-a-shard` expects [the script](../../test/open/testdata/record/dead-held-leases-fill-a-shard.py) to fail.
