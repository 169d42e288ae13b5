# After a mistaken `vouch` for an old disk, acknowledged writes vanish, and nothing reports that even once their node is back

**Open.** Rank 103: After a mistaken `vouch` for an old disk, acknowledged writes vanish, and nothing reports that even once their node is back.

**How it showed.** An independent check of every promise showed it on real nodes, with [this script](../../test/open/testdata/record/vouch-for-an-old-disk-loses-writes.py).

**Cause.** A seal has one bit for both a proof and an operator's word, and nobody compares a returning node's records with the close.

**Test.** `make test-open BUGS=vouch-for-an-old-disk-loses-writes` expects the script to fail.
