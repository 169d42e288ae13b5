# A log at `--max-bytes` takes another eighth of that after each rolling restart

**Open.** Rank 308: A log at `--max-bytes` takes another eighth of that after each rolling restart.

**How it showed.** An independent test of storage showed it on real nodes, with [this script](../../test/open/testdata/storage/max-bytes-grows-with-each-restart.py).

**Cause.** A restarted node has forgotten that it was full.

**Test.** `make test-open BUGS=max-bytes-grows-with-each-restart` expects the script to fail.
