# One 404 from a proxy halved a restore

**Fixed.** A 404 without an S3 error counts as an outage. Nor is [a listed snapshot that can't be read](restore-drops-era-with-damaged-snapshot.md) taken for absent.

**How it showed.** A review of the design had a proxy answer one request so. The restore exited 0 with 100 of 200 events.

**Cause.** minio-go makes up `NoSuchKey` for any 404.

**Cost.** On a server that sends its own 404s without a body, a read of a missing object fails as an outage.

**Tests.** `TestAServersFaultIsNotDamage`. The case that showed it is now refused for its unclaimed restart alone, so it was adapted: it restores without `--era`, and with it after a refusal. A first version that always gave `--era` [also passed on the old code](../reviews/tests-of-archive-fixes.md).
