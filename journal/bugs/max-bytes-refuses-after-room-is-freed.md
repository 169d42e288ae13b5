# Near `--max-bytes`, appends stay refused after room has been freed

**Open.** Rank 306: Near `--max-bytes`, appends stay refused after room has been freed.

**How it showed.** An independent test of storage showed it on real nodes, with [this script](../../test/open/testdata/storage/max-bytes-refuses-after-room-is-freed.py).

**Cause.** The refusal ends only well below the limit.

**Test.** `make test-open BUGS=max-bytes-refuses-after-room-is-freed` expects the script to fail.
