# A gateway's page passed for an empty listing

**Found by** an independent review of what the code assumes of its libraries.

**How it showed.** One listing was answered with 200 and HTML. `backup --from-archive` called a sound shard's snapshots missing, and saved 100 of 400 events.

**Cause.** minio-go decodes any well-formed XML as a listing without keys.

**Fix.** An answer whose root element is not S3's counts as an outage, and is tried again (`bucket/answers.go`).

**Cost.** None.

**Test.** `TestAServersFaultIsNotDamage`.
