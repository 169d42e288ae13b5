# DNS gives part of a large service with no sign

**Open.** Rank 171: DNS gives part of a large service with no sign: over TCP, and to a query for addresses that offers exactly 512 or 8,192 bytes.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/dns-gives-part-of-a-service.py).

**Cause.** HAProxy drops a truncated answer, so the flag is left out for queries that look like its own.

**Test.** `make test-open BUGS=dns-gives-part-of-a-service` expects the script to fail.
